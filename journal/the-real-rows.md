# Three jobs of real processes, against their links' floors

Figures are measured on 32 idle cores with verified results, unless they say otherwise. The last runs were of ddc8c2c0 before its final rebase.

| job | floor | aim | reached |
| --- | --- | --- | --- |
| [2,000 workers over TLS](../docs/internals/scale.md#2000-workers-on-one-machine) | 57 s | 115 s | missed: 145 to 161 s |
| [4 GB on 32 workers](../docs/internals/performance.md#the-main-job-scaled-down) | 36 s | 40 s, 1.6 cents | missed: 43.3 to 44.2 s, 2.4 cents |
| [10 GB on four workers](../docs/internals/performance.md#four-workers-as-lambda-gives-them): clicks; random | 73; 95 s | 78; 105 s, and 210; 230 GB-seconds | met, in two runs of each |

## 2,000 workers

| seconds of the run of 149 | go to |
| --- | --- |
| 31 | the sort: 19 of link, and 10 for the second run's upload |
| 48 | until half the middle mergers have ended. Cuts take 3 s and a span over 30. A sorter that is killed late holds its group until second 50 |
| 12 | that pass's late groups and repairs, and the digests |
| 6 | the last cuts |
| 36 | until half the last mergers have ended: 19 of link, and about 13 [before the first upload](crowded-links.md#a-merge-that-downloads-before-it-uploads) |
| 12 | the other half, and repairs |
| 4 | reading the parts that have no receipt, and the commit |

One cause was in the scheduler. A slow sorter with two runs raced its copy, so twenty of them used up the spare slots in 2 s, and most later repairs waited until second 30 (simulated).
It is now stopped while slots are scarce. The last sorter ended at 50 s in four runs of four, where it had ended at 73. Simulated jobs of 4 GB to 1 TB did not change beyond their noise.

One run each. Rows two to four also have a valve and even spans, which were dropped. Their switches are in "Sip freely only while the store keeps a merge's sources waiting".

| | seconds | dollars |
| --- | --- | --- |
| 4d13f5b1 | 158.6 | 0.99 |
| no such race, and few sips | 152.6 | 0.94 |
| and three runs for each sorter: `X_PLAN=5940/81,2500,281000,2/74,3700,281000,160` | 154.0 | 1.00 |
| or `--passes 4` | 143.0 | 1.10 |
| **three passes, with two legs** (the median of three) | 148.6 | 1.01 |

The legs' gain here is within the spread of the runs. Four passes gain 6% for 18% more money, and 3 to 5% when simulated, so the planner was left alone.
The machine is 75 to 99% busy during both merges. A profile of 32 workers had no function above 6%.
The simulator gave 141 s at 4d13f5b1. The forecast of 113 s is far too low; it does not count groups that wait for a sorter's repair.

Over plain HTTP, 9e14fa3 took 129 to 134 s and $0.87 to $0.88. With no scratch buckets, 521e105 took 161 to 168 s and $1.06 in four passes, and fb35f82 261 to 282 s and $0.84 in three.

## 4 GB

| seconds of the run of 43.3 | go to |
| --- | --- |
| 35.8 | the links |
| 2.7 | one cell in each pass, whose upload overlaps nothing (arithmetic) |
| 1.2 | opening sources, and records |
| 2.0 | the wait from each pass's median worker to its last, with three kills |
| 1.6 | the start, digests, cuts and the commit |

By arithmetic, 0.9 cents go to cells and their copies, 0.3 to workers, 0.3 to the two drivers and 0.2 to reads. Most of the other 0.7 are records.
Cells of half the size would save 1.3 s for 0.9 cents more (reasoned, not built), so the two aims pull apart. The job is as fast as 91dd623's, and costs twice as much.

The benchmarks had left the drivers two slots, where they keep three. So this job ran on 31 workers, in 44.5 s with no kill. Mending that is no gain of the product.

**Even spans failed.** Rounding gave the last spans one cell too many, so a step was divided evenly whenever that shortened them (`X_EVEN`). On six seeds, 1 TB of clicks then took
27.7 to 40.6 s, where it took 27.7 to 28.8 (simulated).
