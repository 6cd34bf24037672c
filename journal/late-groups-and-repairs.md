# Late groups and late repairs on 2,000 real workers

## The problem

`benches/two_thousand.py` took 135 to 138 s and cost $1.00, where the goals were 130 s and $0.65. Its middle pass started 3,850 mergers for 2,000
slots, and each opens 93 sources. The simulator started 2,300, so it could not show why.

## The simulator was wrong twice

- Its sorters asked for all their splits at once. On a slow link three runs then took 39 s, where real ones take 27 (b672cfe). With that mended, the
  groups became ready between 32 and 50 s as they really do, and the simulator showed the waste: 8,700 invocations in all, and $0.96.
- Its mergers did not report what they [download ahead of need](slow-streams.md), so their peers seemed two to four times too slow (9e14fa3). Before
  we saw that, the simulator rated the best change below as a loss of 15 s. Only real processes showed it to be a gain.

## Late groups

With 2% of workers killed or slow, half the groups wait up to 15 s for a sorter's repair. The driver's log showed what the idle slots did meanwhile: 450 of
them stole from spans that had just begun, and 450 more backed up the thieves. When the late groups came, those slots were busy.

Simulated, means of 3 or 4 seeds:

| | this job | 1 TB at 75 MiB/s |
| --- | --- | --- |
| as it was | 151.2 s, $0.96 | 43.2 s, $1.16 |
| nothing is stolen while groups are awaited | 137.1 s, $0.92 | 42.6 s, $1.11 |
| **and early groups get longer spans** (752e415) | 135.9 s, $0.91 | 41.0 s, $1.10 |

We did not try one bucket before landing that, and there it took 10 TB from 263 to 290 s: where the store paces the starts, no slot is idle. 0164fa4 allows for it.
Nor did we run the sweep. Its seed 57 then took 85 s for 76, since a few bytes that rounding had left over counted as an awaited group, and so nothing was
ever stolen in that pass. We first blamed the trials below. With less than a cell ignored, it takes 74 s.

On real processes, with [flags](small-jobs.md) as well, the middle pass fell to 2,300 mergers and the cost to $0.91. The seconds did not move.

## Late repairs

Half the last pass's workers had ended at 123 s, and the job at 138. The last to end were repairs of 7 or 8 cells that began at 108 s. The horizon gave them
as many cells as fit until the other slots came free. But a long span also waits 9 s for its slowest stream, and a span of one cell only 1 s. They also began
late. A slow merger takes 11 s to open its sources, its trial began only then, and the answer to its record queues behind its streams.

Measured on a quiet machine, with a new seed for each run. The switches are in 28007c0 and a9e47f0.

| | seconds | dollars |
| --- | --- | --- |
| without them | 138.6, 139.4 | 0.91, 0.91 |
| *cheaper*: records half as often after the second, a third of the cuts' shards, and no backups for thieves | 152.7 | 0.81 |
| cheaper, and a short trial that does not wait for the sources | 141.1 | 0.83 |
| cheaper, and the wait for the slowest stream in workers' speeds | 144.4 | 0.80 |
| cheaper, and both | 136.8 | 0.81 |
| cheaper, with that trial and 7 cells a worker for 9 | 172.9 | 0.76 |
| **the wait in speeds and in spans' lengths, and a longer trial that does not wait** (31835ac) | 130.8, 129.6 | 0.87, 0.86 |
| the same, with the rarer records | 130.5, 136.6 | 0.81, 0.82 |

These are one or two runs each, and a single late fault moves a run by 5 to 30 s. So the two parts of the winner were not told apart. The runs of 153 and 173 s each
waited for a repair that was itself slow.

The short trial flagged 70 to 100 mergers of the last pass where about 20 were slow, or so many that all flags were ignored. With 0.4 of the wait added, it flags 30 to 37.

Rarer records save 6% of the dollars. They were not kept: a slow repair is found 5 s later, and the bill of a killed worker rests on its last record.
The number of shards is now the planner's choice, by the same weighing of time and money as the rest (2dca9ba). Here it takes nearly as many as before.

## TLS got slower

We tuned on plain HTTP alone. With TLS, 9e14fa3 took 194 s and cost $1.37, where 521e105 took 179 s and $1.18 (measured, one run each). Its middle pass
started 5,430 mergers. Our guess is that a stream shows nothing until a whole record of 16 KiB has come, so that healthy mergers fail the shorter trial or
seem late. That was not tested.

## Why $0.65 is out of reach

Reasoned from the plan, with no fault and no record but each worker's last:

| | dollars |
| --- | --- |
| 44,000 runs, merged cells and parts | 0.22 |
| workers' time | 0.20 |
| mergers' 350,000 reads | 0.14 |
| cuts and indexes | 0.07 |
| last records, and the driver's reads | 0.05 |
| in all | 0.68 |

Only fewer and larger cells go below that, and a cell takes 2 s of such a link. At 75 MiB/s a request carries 600 times the bytes, and workers' time is most of the bill.
