# Where a large job's slots stand idle

Figures are simulated with `--size 10TB --keys clickstream --kill 1% --slow 1%`, unless marked. The `X_` switches are environment variables of the commit
"Try larger workers for repairs, and a later look at the outcome". They were run before mergers streamed their files.

## The problem

The links need 145.1 s, and seed 101 took 168.0 s at 6d13babc. The log has each invocation's start and end, and now also how long its link was busy. These are the other 23 s:

| seconds | the average slot |
| --- | --- |
| 1.4 | waits for the driver, the listing and the job's record |
| 3.5 | is in a sorter whose link is idle: about 1.2 s for its first reads, and the rest for its last run |
| 2.1 | waits for its batch's last sorter, the cuts, and its turn to open 184 runs |
| 1.3 | is in a middle merger's opening, first cell and last upload |
| 2.3 | waits for the last middle merger |
| 2.2 | waits for the digests, the cuts, and its turn to open 86 groups |
| 3.1 | is in a last merger's first cell and last check |
| 3.8 | waits for the last repair |
| 0.9 | waits for the commit |
| 2.3 | is spare, or repeats lost work |

Real processes show the same kinds. `4GB-mission` took 44.8 s at 33f789ab and 45.1 s at 6d13babc on one seed (measured, once each, on a busy machine), so it had not regressed.
Its links need 35.8 s. The start takes 0.7 s, the three passes' edges 1.3, 0.5 and 1.6 s, the barriers 0.4 and 1.3 s, and the last repair 2.8 s.

## What each lever gains

The figure is the second at which the last pass starts, since its end varies by 4 s with the last kill.

| | seed 101 | without the lever |
| --- | --- | --- |
| as it was | 94.7 | |
| a second small split, with short spans for late groups | 94.8 | the sorters end 0.9 s sooner, but a stale horizon wasted that |
| and sorters that start at the input's pace (`--tune input_burst=0.15`), with large workers for cuts | 91.9 | at the old pace, and with half the spare slots: 94.8 |
| the same with a fresh horizon, seeds 101, 103 and 104 | 91.8, 92.3, 92.2 | without short spans (`X_SHORT=0`): 93.6, 92.1, 92.7 |

- **The start's pace was the largest, and I had not expected it.** A second's worth of sorters started at once, and the bucket refused their first reads at random, for up to 1.7 s.
  A group waits for the unluckiest of its 23 sorters, so that was paid twice.
- **A second small split** shortens the last run's upload. The scheduler now knows each cell's size, which it had taken for equal.
- **Short spans for late groups** replace slots that stood idle for a guessed share of late groups. The first late group took them all, and the last was merged in 188 spans of two cells, after all the rest.
- **A stale horizon.** When the first mergers' speeds came in, cells were suddenly a fifth shorter, but the horizon was kept for a moment. Forty spans ended 4 s after the others.
  At 100 TB, 55 last mergers got 37 cells for 30 so, and ended 30 s late.
- **Cuts on the largest worker** take 0.6 and 0.7 s, not 0.65 and 0.9. At 100 GB their cold starts cost 0.4 s, so the size follows the work.
- **Short repairs of the last pass on the largest worker** (`X_BIG=2`): seed 102's last merger ended at 161.5 s, not 165.3. That is mostly luck. The first cell's making is 1 s shorter, by arithmetic.

## The result

On new seeds, at a46171bd. That also has streamed files and the faster kernels, so only the start of the last pass is this page's gain.

| | seconds | dollars | target |
| --- | --- | --- | --- |
| clicks, seeds 301 to 303 | 162.3, 165.4, 161.8 | 4.75, 4.71, 4.73 | 156 s |
| their last pass starts at | 91.7, 91.9, 91.5 | | |
| random records, seed 204, at ed08e8d1 | 218.4 | 5.85 | 205 s |
| 1 GB, mean and worst of 20 | 4.0, 4.5 | 0.008 | 3 s |
| 100 GB, of 5 | 12.5, 13.0 | 0.21 | 9 s |

In those runs of clicks, 330 to 380 workers were copied as overdue, and in seed 302 nearly all just before the end. A merger that holds its cells packed sends most of a file at once,
and its record counts half of that send. The wait now allows for it (789df12a). That mended a job of 200 GB that showed the same, and 10 TB has not been run since.

None of this page's levers has been timed on real processes, and 100 TB was not run again.

## What failed

| try | result |
| --- | --- |
| as many small splits as fit (`X_DEPTH=4`) | Sorters end 1.3 s sooner than with one, but full splits grow to 1 GB and take 20 s to repair. The last pass began at 95.8 s. |
| two small splits in a job of two passes | With `--vanish 20%`, 500 GB on 100 workers took 185.7 s for 180.4 (means of 8). Such jobs keep one. |
| half as many spare slots (`X_SPARE=200`) | No gain: repairs queued, and the last sorter ended at 88.8 s. |
| half the rise of the shares (`X_RISE=0.5`) | 0.4 s later. |
| sorters look for the job's outcome later (`X_DEFER=1`) | At most 0.2 s, by arithmetic. Their first records then left that read out, and a live bill was 20% too low. |

## Small jobs

1 GB takes 3.6 s with no fault. Means and worst of 30 seeds:

| | seconds | dollars |
| --- | --- | --- |
| as it was | 4.65, 6.54 | 0.0082 |
| **flags from 32 workers on, a trial of 0.15 s, and no excuse for a worker that is far behind** | 3.97, 5.10 | 0.0082 |
| and half the wait for an overdue worker (`X_SLACK=0.2`) | 3.95, 4.74 | 0.0082 |

Flags below 64 workers were taken back afterwards. On 40 workers with 10% of requests stalling, four seeds took up to 271.5 s with them and 261.2 s without, and the fault test allows 265.
That was within the seeds' spread: on the next build the same test failed at 268.1 s without them. The figures of 1 GB were not taken again.
What that job really waited for was a join whose check had stalled. A worker's first copy had no speed to be held to, and so no second try, and a joiner makes no other. It is now held to 40 MB/s, and a second try can have a third. With that the test passes.
A geometric mean of the latency, taken alone from that race, was tried first and not committed. It left the stalls at 1.31 times the calm job, and took a server with a queue to 9.2.

The last row was not kept: it gains only in the worst seed, and has silent copies copied sooner. 100 GB still takes about 12.2 s, of which faults are 1 s. Its plan uses 533 workers, since more would cost more.
So 3 s and 9 s need dearer plans, and not a better scheduler.

## Heavy faults

Means of 4 to 8 seeds, before and after:

| | `--kill 20%` | `--slow 20%` | `--vanish 20%` |
| --- | --- | --- | --- |
| 10 GB | 7.7, 7.4 | 11.2, 11.1 | 13.8, 14.0 |
| 500 GB on 100 workers, two passes | 166.9, 166.2 | 213, 187 | 179.3, 180.4 |
| 1 TB on 200, three passes | 168.5, 167.0 | | 195.6, 195.7 |

These are of the commit with the switches. The first two figures of 500 GB are with two small splits.

## Backups that bred

On real machines, 18 workers once read one part from a slow server. A backup that took its overdue owner's place got a backup of its own, and no try was counted.
It now inherits the count, and cells that were slow for two workers get no backup. This was found by reading, and has no test of its own.

## What stands in the way of 156 s

All reasoned, and not built.

| seconds | lever |
| --- | --- |
| 2 to 3 | Give each last merger a fixed share whose last file has small cells. A late kill now costs a cell's making and upload, and then a join. |
| 1.5 | Small first cells in that share, so that the uplink starts sooner. |
| 2 | Start the last pass on a range of keys that all groups have merged. The middle pass would need two waves, for $0.15 of reads. |
| 1 | A worker takes its next span in the same invocation. Its groups must be ready by then, and the sorters' last groups never are. |
| 0.3 | Start each last merger once its own shard of cuts is stored. |

Cutting the last merge from the sorters' indexes gives keys, but not their places in the merged cells. Each merger would then read every source's index as well.
