# Stragglers

Figures are simulated unless marked. "Small" is 10 GB on 32 workers at 10 MiB/s, with 5% of invocations killed and 5% slow.

The first sections are of 11ae44f, whose workers sent no heartbeats. [The last](#with-workers-records) is of the present scheduler.

## The problem

The scheduler listed a span's cells when a worker should have stored one, and when it should have
ended. It must tell a slow worker from a wrong guess of the link, and from a store that is slow for everyone. A needless
copy holds a slot for two cells' time. Each rule below answers a failure that a trace showed.

| what went wrong | rule | effect |
| --- | --- | --- |
| The guess of the link was 7 times too fast, and 14 to 17 of 32 healthy workers were copied. | Nobody is judged until a cell has been seen stored. An audit gives only a range of speeds, and finished workers pin it down. | 3 passes without faults: 104.7 to 96.1 s; measured, 104.6 to 95.6 s |
| With 2% of the read rate, 147 copies started. | When over a fifth of workers are late, every limit grows. | 10 to 79 copies, over 12 seeds |
| That rule counted each audit. Four slow workers, audited again and again, passed for a crowd and kept their cells. | A worker counts as late once. | small, 2 passes, worst seed: 109 to 93 s |
| A copy started behind a worker that had recovered, yielded to it, and was started again. | The worker gets its cells back. | 2 passes with half of all requests refused: 33 copies to 8 |
| A tail cell's worker failed too. | With slots idle and workers failing, short spans get a twin. | small, 2 passes: 86.7 to 82.5 s; nothing at 10 TB |
| A failed worker's cells waited for the end of the pass. | One slot in 50 is spare. | 10 TB: 276 to 273 s |
| A vanished worker held its slot until the timeout (measured). | It is forgotten after six times its expected time. | |

The gain from spare slots was expected to be 15 s or more. Once groups were staggered, slots came free all the time anyway.

Leaving audits of throttled workers out of the usual speed was tried, so that a wait for the store would not pass for a slow
link. It made things worse: with 2% of the read rate, 210 s and 38 copies against 167 s and 6.

## What remains

Small jobs of two passes take about 1.2 times as long with faults as without, and some seeds take 1.35. Any fault in the
first pass costs one more run's download and upload, 7.6 s, and there is no later work to hide it behind.

## Synchronous against asynchronous invocation

Asynchronous invocation was built in the simulator only (last at 906ce26, as `--asynchronous`). The worker stores its
report, the driver lists reports every half second, and a killed worker says nothing.

| | synchronous | asynchronous |
| --- | --- | --- |
| 10 TB, no faults | 268 s | 270 s |
| 10 TB, 1% killed and 1% slow (mean of 10 seeds) | 273 s | 339 s |
| small, 3 passes (mean of 10 seeds) | 104 s | 131 s |

A reply tells of a death at once. Without one, a worker that dies after its first cell is missed until its span should
have ended. The scheduler was not retuned for this: more frequent audits would close part of the gap, at the price of more
listings over the laptop's link. Synchronous invocation needs about 20 HTTP/2 connections, and cannot arrive hours late.

## Refusals at random

A full run of the checker failed one trial: with half of all requests refused at random, a job of 40 MB made 93
invocations against 46. A worker that was unlucky with its back-offs looked like a straggler, and every copy got a twin.
The workers' replies said that they were being refused, and the scheduler did not listen. Now, while more than 30% of
their requests are, it makes no twins and waits 4 s longer.

| replies that count | copies in that job, 10 seeds | 100 GB | 300 GB | 1 TB |
| --- | --- | --- | --- | --- |
| none | 6 to 39 | 21.9 s | 36.5 s | 66.7 s |
| all | 0 | 25.7 s | 39.6 s | 69.7 s |
| **those of workers that open few streams** | 0 | 21.9 s | 36.5 s | 67.7 s |

These are simulated, and the times are medians of 9 seeds with faults. Counting every reply took a merger's own burst of
openings for a storm, and so slowed the repair of real faults. The choice still has a price: the worst of ten seeds at
1 TB went from 71 to 90 s.

## With workers' records

Since 4d11253 a worker reports its progress, so audits by listing are gone, and with them the ranges of speeds and the count of late
workers. A worker is compared with the median of its peers. These rules were corrected after that:

| what went wrong | rule | effect |
| --- | --- | --- |
| The link was 150 times slower than guessed, and 20 of 99 healthy sorters were replaced in the first second (measured). | Nobody is slow beside a guess. The tolerance had been 24 times. | |
| A record that was written as the sources opened showed 15 MB in no time. The peers' speed became infinite, and 10 GB took 86 to 89 s (measured). | The opening counts towards a worker's time. | 73 s |
| At 128 KiB/s, 247 mergers were replaced as silent (measured). | The wait for a record follows how late others' have been. | |
| With 85% of writes refused, a grace of 6 s was too short. | The grace is the time in which 999 of 1,000 writes get through. | 238 replacements to 16 |
| Limits doubled with every try. After a slow worker, a killed one and another slow one, the limit was 6.4 times, and a fourth at five times was left alone. | The limit on slowness doubles only for slowness. | it had cost one seed of 10 TB 45 s |
| An owner yielded, its backup became the owner and got a backup, and so on for 10 s. | A backup is not promoted when its owner yields. | |
| Workers with two cells each left half the slots idle, since no fewer than two cells were stolen. | One is enough, if it gains 2 s. | one job of the sweep, 1.65 to 1.36 of its limit |
| `verify` took a scan of one large file for a vanished worker, and gave up (measured). | Without records, a reply counts until the function's timeout. | |

**What remains.** If the link is far slower than the planner assumed, each sorter has one cell of a minute or more. A kill late in that
cell doubles the first pass, and there is nothing to steal. This is the commonest cause among the sweep's late jobs that were looked at.
The cure is smaller runs, which needs the link to be measured before the plan is made.
