# A store that is overloaded and refuses nothing

[Silence is load](silence-is-load.md) has the later rules for reads, homes and the whole fleet.

## The problem

Near the end of [1 TB on 500 machines](across-machines.md#c2-1-tb-on-500-machines), two slow stores stayed full for minutes. Silent uploads were sent again, and their workers were copied. Every brake that the product had needed a 503.

The stand-in and the simulator now have such a fault (f2ecc5d8). The names that `--busy-names` chooses share one server. It takes requests in turn at `--busy-rate`, even those whose clients have left.
Under it the old code was worse than slow: **jobs failed**, with "no work could be done for 300 s".

## The rule

A duplicate helps when one request is slow, and harms when all requests for that name are. So a cheap request tells the two apart, before a costly one is made.

| change | commit |
| --- | --- |
| A read that has timed out is kept beside its next try, which gets no hedge. Before, each try went to the back of the queue. | b3e46d54 |
| An upload of over 64 KiB gets a second try only once a HEAD of its name is answered promptly. After a time-out, the HEAD must be answered at all. | ce18c8e5 |
| A worker whose HEAD or second read goes unanswered reports that it is *jammed*, and is not copied. | e7981d7b |

## What each gains

Simulated seconds, of seeds 0 and 1, with 1% killed and 1% slow. Each column adds a change. The last three are from one build with a switch for each change.

| job, and its busy names | before | reads kept | and the HEAD | and no copies |
| --- | --- | --- | --- | --- |
| `--size 100GB --workers 200`, calm | 26.5, 26.5 | | | 26.5, 26.5 |
| 4% of the parts, at 100 MB/s | failed twice | failed twice | 109, 113 | **60, 73** |
| 4% of all, at 200 MB/s | 171, 171 | 167, 159 | 75, 63 | **67, 63** |
| all, at 4 GB/s | 78, 76 | 76, 76 | 69, 69 | **69, 69** |
| 20 GB on 100 workers of 384 MiB and 2.5 MiB/s, a 30% key, 3 passes, calm | 258, 258 | | | 258, 258 |
| 4% of the parts, at 8 MB/s | failed, 1,072 | 944, 1,066 | 336, 340 | **321, 331** |
| 4% of all, at 10 MB/s | 922, failed | 870, failed | 348, 375 | **338, 351** |
| all, at 200 MB/s | 380, 385 | | | 382, 379 |

Kept reads gain little alone. But with only the HEAD, the row at 10 MB/s takes 519 and 533 s.

Measured on real processes: 600 MB of clicks in three passes, on 32 workers of 64 MiB and 1 MiB/s, with `--busy-names 10% --fault-keys part- --busy-rate 1.5MB`.
The builds ran side by side on a busy machine, with three seeds, and each result was verified. A calm job took 60 s.

| build | seconds | dollars |
| --- | --- | --- |
| before | failed, 476, failed | 0.12 each |
| after | **105, 127, 151** | 0.043, 0.048, 0.053 |

## What it costs

Simulated on the same seeds, with 952ff005 and the model, before and after.

| job | before | after |
| --- | --- | --- |
| 10 TB of clicks | 167.5, 167.9, 168.9 s; $4.59 | 167.2, 168.6, 169.4 s; $4.59 |
| 10 TB of random records | 220.2, 219.2, 221.0 s; $5.80 | 219.4, 218.3, 219.8 s; $5.81 |
| that 100 GB, with `--stall 1%` | 34.4, 35.9 s | 36.0, 34.8 s |
| with `--hang-upload 1%` | 35.4, 36.4 s | 36.6, 35.3 s |

## Other options

These were reasoned, and not built.

- Wait as long as the upload took, or allow it one duplicate. Either still doubles the load of a store that cannot bear it once.
- Learn from duplicates that lose. A worker meets a slow server about once, so it would learn too late.

## Parts as uploads

In 0.9.0 a part waits three times at a busy server: to be opened, sent and completed. With 4% of the parts' names at 100 MB/s, that 100 GB took 109, 127 and 107 s, where 0.8.0 took 65 s on the first seed.
A worker now also counts as jammed while two tries to open or complete an upload are unanswered, which gives 87, 101 and 99 s (all simulated).

With every name at 400 MB/s, the job commits in 640 s under cloud drivers and 706 s under a laptop (simulated, one seed). So load alone does not reproduce the terabyte's stall.

## What is left

The 1 TB has not run again. Its first stall, as the merges began, is still unexplained: reads that lost their places would fit, but nothing shows that they caused it.
A worker can still be copied before its record shows the jam, or while it reads a part back, or if the record itself is held up.
