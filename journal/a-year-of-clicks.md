# A year of clicks

The job is 520 TB of clicks with `--kill 1% --slow 1%` and the laptop shut. The aim was 1,620 s and $220 on 10,000 workers, whose links need 1,508 s, and 7,900 s on 2,000.
Figures are simulated unless they say otherwise. [Handovers](a-handover-from-the-table.md) have their own page.

## Dollars

The first forecast was $564. Packed records and streamed files, which were built for the main job, had brought it to $247 with 256 scratch buckets before any of this.

| forecast | workers (MiB) | writes | on 10,000 workers | on 2,000 |
| --- | --- | --- | --- | --- |
| before | 640, 768, 768 | 7.0 million | $247 | $224 |
| cells and runs sized by the memory that they take, 25309dc4 | 576, 768, 640 | 6.1 million | $217 | $210 |

The planner had made room for two plain cells in a merger that holds them packed, and let a sorter's runs overlap only within the margin for drift.

Two savings were reasoned, not built, since the aim was met without them: a merger's blocks keep their plain size while packed, and a sorter holds a plain run twice.

## Seconds

- **A sorter's span was limited to 10 GB,** for the sake of tasks that name many tiny files. A span of 127 s used 96.6% of its link. Spans of large files now pass the limit, and use 98.6% (d3c166ee).
- **OUTPUT is one bucket.** A merger sent each cell as it was ready, and 10,000 of them kept OUTPUT refusing 95% of all writes for 70 s of a 100 TB job. A merger that is refused now fills its sends (c801cac1).
- **The driver's records share that bucket.** When all the mergers ended together, a live driver's bulletin was refused for 17 s, and its standby replaced it. That cost 46 s of the 401 s.
  **That is not mended.** A throttled store serves a share of whoever asks, so the branch `unfinished/year` sends that write again every 75 ms while it is refused, and awaits the try that won.
  Its test refuses 97% of the requests for the bulletin, reads too, and fails: it counts two `DutyBegan` events. The cause is not known. The same faults under `simulate` replaced no driver in three seeds, so the event may also come from a driver that summons a standby.

## The runs

**Both aims are missed.** Neither build had joins check the files that lack receipts, and the first did not yet fill its sends.

| workers, scratch buckets, seed | forecast | simulated | the simulator |
| --- | --- | --- | --- |
| 2,000, 64, 6603 | $210 | 7,910 s, $240.10, under ten drivers | 63 minutes of a processor, 8.0 GB |
| 10,000, 256, 6601 | 1,662 s, $217 | 1,735 s, $223.60, under three | 63 minutes, 13.1 GB |

- **The last pass wrote far more often than forecast.** On 2,000 workers the job made 11.4 million writes, 7.2 million of them for that pass's cells. Some 5 million too many are $26 of the $30.
- **The commit is slow.** On 2,000 the last merger ended at 7,856 s. The tally began 19 s later, and took 35 s, since it read 391 files back.
  On 10,000 the last mergers ended at 1,647 s and the tally began at 1,672 s. A planned handover at 1,694 s then started it over, at 1,724 s. So the commit took 88 of the 115 s by which the aim is missed.
- With a bucket lost and the driver killed at 800 s (seed 6602), the standby had the duty at 808.0 s and first invoked at 812.4 s, so the aim of 10 s is missed there. That run was stopped at about 950 s, so it is not known to commit.
- After the job on 2,000, the clean-up deleted 3.7 million objects in 57 s. From a laptop `status` took 1.3 s, and the full status that `report` needs 236 s. On 10,000 they took 1.0 and 162 s.

In the run on 10,000, the first two passes overlap and keep the links 98% busy. Slots empty from 865 s, the last merger ends at 900 s, and the last pass starts at 915 s, after its cuts. That barrier idles the fleet for about 35 s.
The planned handover at 853 s had a silence of 0.2 s.

## The runs for 0.11.0

```sh
skysort simulate --size 520TB --keys clickstream --kill 1% --slow 1% --concurrency 10000 --scratch-buckets 256 --laptop-gone-after 60s --seed 6611
# with faults at the peak: --seed 6612, and
#   --dead-buckets 1 --dead-after 800s --kill-first-drivers 1 --strike-drivers-after 800s
```

**The calm job takes 1,669 s and $223.99 at e5cedd5a, so both aims are still missed.** The commit now takes 17 s, not 88. The barrier before the last pass takes 31 s, from 894 to 925 s.
The simulator took 60 minutes of a processor and 12.6 GB. The year on 2,000 workers was not run again.

**The job with faults found a defect of the driver.** At e5cedd5a it stood at 928 s, the start of the last pass, for some 13 minutes of processor time, until I stopped it. `perf` had 99.75% in `Board::claim`.
To find how many open cells lay in a row, each of 10,000 claims searched the 9,000 repairs once for each of up to 3.3 million cells. Virtual time hides that, but a real driver would have been as long about it, and would have been replaced.
A claim now looks up the next damaged cell once (73b28c7e), and gives the same spans. It still scans the cells' states, which was not timed in a real driver of this size.
With that mend the standby had the duty 7.9 s after the kill, 8,995 intermediates were made again, and the last pass got under way. **The job was at 1,556 s when this was written, so it is not known to commit.**

## The simulator

The profile is flat, but for these. Each is measured, and none changes a result.

| change | gain |
| --- | --- |
| Shift a piece's checksum with `crc32fast`, not by squaring matrices, 4888a684 | 15% of the processor time |
| Build no packer's tables for workers that pack no bytes, 47ff5904 | not measured apart |
| Tell a dead bucket without naming all 256 | half the time of a job with `--dead-buckets` |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 98.5 to 79 s for 5 TB |

Together with fewer requests, 26 TB on 500 workers takes 93 s of a processor, from 146.
The year stays within 16 GB. **It misses its 30 minutes:** on a machine under a load of 200, it takes 70. The openings of merges and cuts are the slowest part, and allocation is the largest item in their profile.

## What keeps up, and what does not

- `status` reads one small record, in which the leader keeps the sum of the sessions (67785f5c). A test holds it to 3 s from a laptop, for thousands of invocations.
- The clean-up holds only names (79bc23ce).
- **A look-up misses its 3 s.** A result of plain records has a checksum only for each piece of 155 MB, so `cat --key` reads a whole piece, which is a minute at 20 Mbit/s. Finer checksums would be a new format.
- `cancel`, `resume` and `verify` were not timed at this size. By arithmetic, a `cancel` that the laptop must drive lists for 8 minutes or more.
- The job's input is one record, not pages.
- A merger with 880 streams from 256 buckets has not been tried against a function's 1,024 descriptors.
