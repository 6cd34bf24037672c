# Slow workers that were never replaced

## The problem

With the cuts mended, 5 GB on 2,000 real workers still took 268 s on one bucket (7ea1f83, measured). The invocations that ended last in each
step were nearly all ones that the stand-in had slowed fivefold. One merger ran from 47 s to 162 s, and one shard of cuts for 35 s where its
peers took 7. The first guess was too little speculation, but over a thousand copies had been started. The verdict itself was at fault, in four ways.

| fault | cure (bb76227) |
| --- | --- |
| A worker's time was counted from its last opening, and its peers' from their start. A slow worker opens slowly. | Both count from the start. |
| Time in which a request was held up was excused while the store refused anyone. A stream that seems stalled counts as held up, and a slow worker's all do. | Only a worker that has been refused is excused. |
| A brief step counted as wholly read, plus a cell for its sockets. So it was slow only after 3.2 times the usual. | No more than all its work is allowed for. |
| A copy had to win as one worker, though hundreds of slots were idle. | The free slots share its cells, and running workers are judged again when slots are idle. |

A backup was also started only within an attempt's first 0.4 s, and starting 250 shards takes longer than that. It is now half of a cell's span.

## Figures

Measured on a quiet machine, one run each. The second also has [the planner's new term](slow-streams.md) and [cheaper requests](cost-of-a-request.md).

| 2,000 workers | 7ea1f83 | after |
| --- | --- | --- |
| 16 buckets | 173 s | 143 s |
| one bucket | 268 s | 161 s |

Small jobs on fast links gained nothing from that, and seemed to lose a second. There, a pass ends when its overdue workers have been copied.
Simulated, 4 seeds of 100 GB:

| | seconds |
| --- | --- |
| after the cures | 17.6, 18.5, 18.2, 18.4 |
| **0.2 s of slack in place of 0.5** | 17.4, 16.3, 17.1, 16.1 |
| **a record at the usual end, and not at 1.3 times it** | 17.3, 17.5, 16.4, 17.1 |
| backups for spans of up to 8 cells | 17.8, 16.8, 16.9, 18.7, for 10% more money |
| 56 checks of records at once, and not 24 | 17.8, 19.2, 18.6, 18.6 |

bfdf003 takes the slack for overdue workers alone, and a record at 1.1 times the usual. Silence keeps its half second, since a silent worker is stopped.

## What is left

A laptop reads about 190 records a second, so with 2,000 workers a slow one is found after 7 to 9 s. That is most of a pass at 1 TB. [Flags](small-jobs.md#finding-slow-workers) have
since cured that.
