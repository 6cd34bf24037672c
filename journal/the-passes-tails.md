# The passes' tails

0.11.0 took 1.4 times as long as 6d13babc on 2,000 live workers, while the simulator showed no change. All jobs here have 1% of their workers killed and 1% slow.
(m) is measured on real processes, and (s) simulated. "New" is 598a8729, and "old" is 0e7f4d76.

**The regression is found and mended, and 2,000 workers end under 149 s on a quiet host. Every other target is missed.** [What stands in the way](#what-stands-in-the-way) is at the end.

| job | limit | old | new | target |
| --- | --- | --- | --- | --- |
| 2,000 live workers (m) | 57 s | 213 to 220 s | **134 to 139 s** | 114 s, and at the least under 149 |
| the same, on a busy host (m) | | 193 to 210 s | 153 to 181 s | |
| 100 GB on 50 machines (m) | 73 s | 88 to 105 s | 85 to 86 s | 0.75 of the old |
| 1 TB on 250 machines (m) | 145 s | 353 s | 347 s | under 220 s |
| 10 TB of clicks (s) | 145 s | up to 167 s, $4.62 | 162 to 170 s, $4.63 | 156 s, and no dearer |
| 10 TB in key order (s) | | 167 to 171 s | 152 to 160 s | 151 s again |

## What the logs showed

One run of `benches/two_thousand.py --tls` at c7448cdb took 221 s (m). Following its last workers' requests took minutes, so nothing was bisected.

| seconds lost | cause | change |
| --- | --- | --- |
| about 45 in the middle pass, and 25 in the last | Healthy workers sent each cell up to six times over their own slow link, and took 95 s for 46. **This was the regression.** | [A slow link is no stall.](bugs/a-slow-link-passed-for-stalls.md) |
| about 10 | Backups held the slots that late groups needed. Spans were also cut as if no slot had to wait, so a sixteenth of the cells was left for a last round of one-cell spans. | [Idle slots](bugs/backups-take-the-slots-of-repairs.md), and [reserved slots](#the-scheduler) |
| about 4 in the middle pass | A merger downloaded half of its span before its first upload. | [Legs](#legs) |
| 3.5 | Parts that killed workers had left unchecked were read only after the last pass, unless they had 4 MiB. | They are read at once, unless the driver can read them itself. |

Input in key order had lost 20 s to [another bug](bugs/a-sorter-pairs-its-splits-for-good.md). [The last pass](the-last-pass.md), [duplicates](what-a-duplicate-may-take.md) and [jobs that start together](a-standby-is-part-of-a-turn.md) have pages of their own.

**The simulator still cannot show that regression.** Its uploads do not vanish into socket buffers, and its reads take no turns on a link. Tests of the store's client model both instead.

## The scheduler

A late group needs many slots at once, and those stand idle or take short spans until it is ready. That loss is now counted before spans are cut: the slots that come free last are reserved for the groups that are ready last.
Near a pass's end, estimates of when slots come free are too late, since the first of 2,000 ends well before the usual one. So spans then get one cell each.

These are the benchmark's job, on seeds from 1 (s). The switches are in 028abfaf and the three commits before it.

| | switches | seconds | dollars |
| --- | --- | --- | --- |
| as it was | at 2a123939, `X_R91=0 X_SPARE=0 X_AWAIT=0` | 140.1, 137.6 | 1.04, 1.05 |
| backups only in slots that nothing awaits | 2a123939 | 143.1, 142.4 | 1.03, 1.04 |
| and reserved slots | daf90996 | 134.7, 132.5 | 1.00, 1.00 |
| and parts read at once | `X_DRAIN=0` | 152.3, 125.1, 135.8 | 1.00 |
| **and one-cell spans at the end** | 028abfaf | 130.7, 129.3, 136.6 | 1.00 |
| all but the rule for backups | `X_R91=0 X_SPARE=0 X_AWAIT=0` | 136.4, 136.8, 134.1 | 1.01 to 1.03 |

One late fault moves a run by 5 s or more, and the run of 152 s had three slow workers in a row at one cell. So **the one-cell spans show no sure gain** here. They were kept for the real logs, in which two-cell copies were started a second before hundreds of slots came free.

## Legs

A connection takes in about 28 kB unasked, so the first cell of a leg is ready only when all of that leg has arrived. A span therefore takes its bytes' time plus its longest leg's.
These are spans of 7 cells from 64 sources: `--tls --workers 32 --size 80MB --passes 2 --seed 2` with `X_RUNS=2 X_CELLS=7`, at 2a123939 with the stalls mended. All six ran at once, one time (m).

| legs | switches | a span: median; 90%, s | reads |
| --- | --- | --- | --- |
| one | `X_LEGS=1` | 37.3; 40.5 | 4,875 |
| two, as before | `X_LEGS=2` | 33.7; 35.0 | 6,909 |
| **of two cells** | | 30.5; 33.2 | 10,565 |
| the same, each asked for as soon as the last has arrived | `X_WAIT=0` | 31.4; 32.9 | 10,648 |
| of one cell | `X_LEGS=20 X_LEG_BYTES=1` | 29.3; 31.7 | 15,792 |

Lambda's links are too fast to get legs. Before the stalls were mended, the same trial showed shorter legs as a loss.

## The plan, on 2,000 live workers

One run each at 2aa78c54, with the first form of the fix for stalls, on an idle machine (m).

| runs for each sorter | legs | seconds | dollars | the middle pass's median end | replaced as silent |
| --- | --- | --- | --- | --- | --- |
| 2 | two | 147 | 1.16 | 77 | 280 |
| **2** | **of two cells** | 146 | 1.21 | 73 | 7 |
| 3 | two | 149 | 1.27 | 77 | 148 |
| 3 | three | 198 | 1.30 | 78 | 149 |
| 3 | of two cells | 220 | 1.32 | 79 | 190 |
| 4 | two | 171 | 1.36 | 84 | 224 |

More runs end the sort 3 to 5 s sooner and shorten its repairs, and I expected them to gain 4 to 7 s. But wider merges cost processor time that this machine does not have, so the planner's choice stays.
The two worst runs waited 25 and 55 s for one cell. In a local run such a cell's slow worker had passed for jammed, which is mended, but one later run still waited so.

## Old against new, on 2,000 live workers

`benches/two_thousand.py --tls --dir /dev/shm`, on 32 cores that ran nothing else. The builds took turns, each on its own stand-in, with new data each time and every result verified (m).
The limit is 57 s: 2.5 MB on each link of 128 KiB/s, three times.

| set | the host kept the cores waiting, in a run | old: seconds | dollars | new: seconds | dollars |
| --- | --- | --- | --- | --- | --- |
| first | 159 to 871 s | 193, 210, 209 | 1.41, 1.32, 1.41 | 179, 181, 153 | 1.49, 1.27, 1.28 |
| second, with 2ebf7988 | 3 to 24 s | 213, 220, 214 | 1.30, 1.32, 1.36 | **134, 139, 135** | 1.20, 1.22, 1.21 |

The second set was run because the host had been so busy in the first, and there was no third. 2ebf7988 sorts records as 598a8729 does. So the new build takes 0.63 of the time on a quiet host, and 0.85 on a busy one.

| the second set: new, and old in brackets | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 0 (0) | 33 (33) | 87 to 89 (133 to 135) |
| half had finished, s | 31 (31) | 71 to 72 (81 to 82) | 122 to 124 (170 to 173) |
| 90% had | 31 to 32 (31 to 32) | 74 to 76 (101 to 112) | 125 to 128 (176 to 182) |
| all had, with copies that lost | 49 to 50 (50 to 52) | 81 to 83 (131 to 134) | 134 to 139 (211 to 215) |

Its last workers were repairs of killed and slow ones, and spans with one cell more than most. Its shares of the slots' time were not kept.

| the first set: new, and old in brackets | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 1 (1) | 33 (33) | 94 to 129 (133 to 139) |
| half had finished, s | 31 (31) | 75 to 92 (84 to 90) | 133 to 168 (171 to 186) |
| 90% had | 32 (32) | 79 to 98 (107 to 123) | 143 to 174 (178 to 195) |
| all had, with copies that lost | 53 to 58 (52 to 59) | 90 to 136 (128 to 135) | 156 to 192 (198 to 214) |
| the link is full, % | 60 to 61 (60 to 61) | 31 to 41 (33 to 37) | 21 to 31 (26 to 31) |
| waiting for a first read or cell | 31 (31 to 32) | 25 to 27 (19 to 29) | 16 to 36 (23 to 27) |
| in mid-span | 0 (0 to 1) | 7 to 16 (2 to 3) | 4 to 7 (3 to 7) |
| no worker in the slot | 7 (6 to 8) | 23 to 24 (29 to 44) | 22 to 55 (33 to 41) |
| computing meanwhile, of a worker's share | 8 to 9 (8 to 11) | 21 (18 to 24) | 19 to 20 (19 to 20) |
| the last ones, in the new runs | 144 to 164 started late; 36 to 56 took over | 67 to 174 took over; up to 102 ran slower | 117 to 197 took over |

## The question for many machines

Written before any was used. **On the same machines, what do 0.11.0 and this build take with workers of the real size?** One machine feeds too few such workers for a pass to have a tail, and has no store that is slower than the rest.
The builds take turns on one stand-in: three each for 100 GB on 40 workers and 50 machines, and then one each for 1 TB on 200 workers and 250 machines, which is the largest pair that fits half the budget.

### 100 GB on 40 workers

Clicks in files of 1 GB and three passes, with the laptop driving, on the new build's stand-in with `--tls --copies 1 --limit-cpu`. The machines have four cores and tunnels, and a worker's processor time for a GB differed by 1.7 times between them.
The limit is 73 s: 75 MiB/s on each worker for 100 GB down, 28 GB each way, and 100 GB up. All six runs gave one checksum, and the last passed `verify --input` (m).

| | seconds, in turn | cents |
| --- | --- | --- |
| old | 89.9, 105.4, 88.0 | 9.7, 9.8, 9.6 |
| new | **85.9, 85.4, 85.7** | 9.0, 9.0, 8.8 |

The old build's worst run met a slow machine, so the sure gain is 2 to 5%, all in the last pass. These machines were more even than those on which the old build took 108 to 127 s. Here 0.75 of its worst run would be 79 s, which is what the simulator gives with no uneven machine at all.

| new, and old in brackets | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 0.5 | 35 (34 to 35) | 48 (47 to 60) |
| half had finished, s | 35 (35 to 37) | 46 (46 to 58) | 83 to 84 (85 to 99) |
| 90% had | 36 to 38 (36 to 53) | 46 to 47 (46 to 58) | 84 to 85 (87 to 101) |
| all had | 38 to 40 (37 to 55) | 47 (46 to 60) | 85 to 86 (89 to 105) |
| the link is full, % | 89 (77 to 90) | 81 to 85 (27 to 85) | 82 to 84 (74 to 78) |
| waiting for a first read or cell | 0 (0) | 0 to 1 (1) | 3 (3 to 4) |
| for the processor | 2 to 3 (2) | 1 (0 to 1) | 0 (0) |
| in mid-span otherwise | 2 to 3 (2 to 7) | 1 (1 to 2) | 2 (4 to 6) |
| for last uploads, checks and records | 2 (2 to 4) | 8 to 10 (9 to 11) | 5 to 6 (8 to 11) |
| no worker in the slot | 2 to 4 (3 to 9) | 3 to 4 (3 to 58) | 3 to 5 (4 to 8) |
| computing meanwhile, of a worker's share | 81 to 83 (71 to 83) | 73 to 78 (71 to 78) | 64 to 70 (48 to 52) |
| the last ones, in all three new runs | 6 started late; 5 took over | 5 had more work; 3 took over; 3 started late | 11 took over |

The median machine waited for its disk 0.4% of the time. With the new build an upload of a part took 2.2 s in the median and 3.0 s at 99%, a check's copy 1.8 and 5.2 s, and a small read 0.04 and 0.12 s.

### 1 TB on 200 workers

**New took 347 s and $1.00, and old 353 s and $0.97. That is no gain.** The limit is 145 s. Each ran once, new first, and their checksums agree; neither result was verified (m).
These machines were far more uneven: a sorter made 12 to 75 MB/s by its machine. `--slow` struck 33 of the new build's invocations, and 7 of the old one's.

| new, and old in brackets | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 1 (1) | 90 (83) | 159 (153) |
| half had finished, s | 96 (89) | 151 (150) | 291 (298) |
| 90% had | 122 (111) | 153 (150) | 313 (318) |
| all had | 149 (147) | 158 (152) | 344 (343) |
| the link is full, % | 65 (72) | 27 (16) | 41 (39) |
| waiting for a first read or cell | 0 (0) | 1 (0) | 3 (10) |
| for the processor | 1 (2) | 0 (0) | 0 (0) |
| for a store that was late or failed | 1 (0) | 0 (0) | 10 (9) |
| in mid-span otherwise | 23 (18) | 8 (6) | 9 (8) |
| for last uploads, checks and records | 4 (5) | 10 (7) | 19 (18) |
| no worker in the slot | 6 (3) | 52 (70) | 13 (13) |
| the last ones, in the new run | 15 took over; 4 ran slower; 3 struck | 11 ran slower; 5 struck | 13 took over; 4 struck; 3 had more work |

With the new build an upload of a part took 3 s in the median and 21 s at 99%, a completion 4 and 26 s, and a check's copy 4 and 45 s.
The two clusters took 386 core-hours.

## What it costs elsewhere

Simulated, with seeds from 1101 for 10 TB, and from 1 for the others.

| job | old: seconds | dollars | new: seconds | dollars |
| --- | --- | --- | --- | --- |
| 10 TB of clicks; the old build is c7448cdb | 166.5, 164.7, 164.1, 162.4, 165.4 | 4.59 to 4.62 | 164.5, 170.3, 168.1, 162.8, 161.6 | 4.60 to 4.63 |
| in key order | 171, 167, 170 | 3.76 | 151.5, 159.3, 159.8 | 3.76 |
| of random records | 220.4, 219.6, 223.5 | 5.81 to 5.84 | 225.8, 220.9, 220.6 | 5.82 to 5.83 |
| with one key of 30% | 225.0, 225.0, 223.3 | 5.87 to 5.89 | 224.8, 224.2, 224.5 | 5.85 to 5.87 |
| 1 TB of clicks | 28.2, 32.2, 36.3, 31.7, 30.8 | 1.05 to 1.09 | 33.2, 32.4, 34.9, 29.0, 35.1 | 1.02 to 1.05 |
| 100 GB of clicks | 12.4, 12.7, 13.8, 12.3, 14.6 | 0.21 | 14.6, 11.9, 14.2, 12.3, 12.2 | 0.21 |

But for input in key order, the times differ by less than one late answer moves them. **The worst seeds of clicks and of random records are 2 to 4 s worse,** and so few seeds cannot tell whether that is chance.
Legs add up to a quarter to the reads of the 2,000 small workers.

## What stands in the way

- **On 2,000 small workers, this machine's processors.** They are 92 to 99% busy at the height of both merges, and over half of that is the stand-in's. A last merger's span takes 35 s there, where one of 32 workers takes 30.5 for a cell more. No function has over 4% of the profile but the kernel's switching.
  The rest is the slow links': 29 s for a sort whose first download and last upload overlap nothing, 10 s for the cuts, and 8 to 10 s in each merge for the repair of a worker that is killed at its end.
- **At 1 TB, the slowest machines' stores,** in both builds. The sort has 99% done by 107 s and ends at 149. The last pass falls from 11 to 3 GB/s at 81%, while up to 11 machines wait for their disks, the worst for 73 to 96% of the time.
  Each object lies on one machine, so a copy of its worker cannot help. That those stores are the cause is inferred: the logs do not name a request's store, and `--no-sync` was not tried.
- **At 10 TB, single late answers.** 99% of the last mergers end by 162 s. In three of five seeds one or two more wait 5 to 9 s for the store: for a last send of 600 MB, which costs 8 s to repeat, or for a label, whose write is unconditional and so gets no second try.
  A small last send, and labels that are created if absent, should take the worst seed to about 163 s (reasoned, not built). For 156 s, [a dozen shares of 1 to 3 s](between-floor-and-manifest.md) would all have to be halved.
- **One cell can still hold a pass for 30 s** while every slot is free, as in the first set's run of 181 s. Six copies had lost in that run, so their debt may have kept a slow worker from being copied. Its log was not kept.
- **A live worker whose record is late is still replaced,** and its deleted record then teaches the driver nothing. That was 7 to 17 workers on a quiet host, and 63 to 501 on a busy one (m).
  A store that confirms each write after 10 s shows the same: 200 MB take 450 to 640 s by the seed, in either build (s). Its test allows 600 s, and failed once between two of these commits.

## Wrong guesses

- That the tails were the scheduler's. Three quarters of the loss were a worker's second tries.
- That taking backups away would be a gain by itself.
- That the machine was half idle. It is so on average, and full in both merges.
