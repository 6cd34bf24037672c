# Measuring 0.7.0

**Problem.** Most of the docs' figures were older than 0.4.0, or of a machine under heavy load. They were taken again or dropped.
Measured runs are of 32 otherwise idle Zen 3 cores, whose host has other tenants. Every answer was checked.

| figures | commit |
| --- | --- |
| tables against the engines | 44907103 |
| options, partitions and converting JSON | d7967f34 |
| workers of 128 MiB, on a loaded machine | 037c872c |
| other conditions, one worker, the busy store, dead names and the simulator's accuracy | 3b1ab6ca |
| the main job beside 91dd623, four workers, and a dead bucket | b3b7c228 |
| local files and small jobs | both of the last two |
| the main job beside 73652c9e, 2,000 workers and `doctor` | 9e3f1313 |
| a clean sort | 1c320086 |
| [the simulator's page](../docs/internals/simulation.md) | a19c40cc |

## Aims for the main job

Simulated rows are the worst of 10 seeds. [The last seconds](the-last-seconds.md), [the cents](where-the-cents-go.md) and [the real jobs](the-real-rows.md) say what was built, and where the rest goes.

| simulated | aim | reached |
| --- | --- | --- |
| 10 TB of clicks | 167 s, $4.50 | missed: 169 s, $4.63 |
| incompressible | 218 s, $5.60 | missed: 222 s, $5.82 |
| clicks, with a zstd result | 124 s, $4.50 | met: 120 s; missed: $4.85 |
| clicks, over slow connections | 185 s, $5.00 | missed: 192 s; met: $4.96 |
| clicks, on a shared link | 225 s, $5.30 | missed: 231 s, $5.80 |
| clicks, on one bucket | 212 s, $4.70 | missed: 214 s, $5.02 |
| four jobs at once | 660 s | missed: 664 s |
| 1 TB | 28 s, $1 | missed: 30.5 s, $1.05 |
| 100 GB | 12 s, $0.25 | missed: 13.4 s, $0.29 |
| 10 TB of gzip JSON Lines to Parquet | 78 s, $4.80 | missed: 83.8 s, $5.43, by [its processor time](one-pass-over-json.md). 73652c9e takes 119 s, $7.34 |

| measured | aim | reached |
| --- | --- | --- |
| 2,000 workers over TLS, one run | 115 s | missed: 157 s and $1.07. The simulator gives 147 s and $0.90 |
| 4 GB on 32 workers, six runs | 40 s, 1.6 cents | missed: 42.9 to 44.5 s, 2.3 to 2.4 cents |
| four workers, one run: clicks; random | 78 s and 210 GB-seconds; 105 and 230 | met: 77.1 and 205; 101.5 and 218 |

## Aims for tables

All are measured, and [the docs](../docs/internals/table-performance.md) have the runs.

| case | aim | reached | what limits it |
| --- | --- | --- | --- |
| larger than memory: CSV; Parquet | 3 times the best engine | missed: 1.8; 2.4 | [a flat profile](parquet-in-batches.md#what-limits-it). No lever was built for CSV |
| in memory: Parquet of clicks; wide; narrow | 2 times | missed: 1.1; 0.9; 0.6 | the same: rows in place of columns, and stored runs |
| in memory: `clicks-gzip-in` | 2 times | missed: 1.9 | typed rows serve only a Parquet result |
| CPU from gzip JSON to Parquet: flat; nested | half of 73652c9e's | missed: 0.56; met: 0.42 | [typed rows](typed-rows.md#wrong-guesses-and-what-limits-it) |
| `--partition-by`: 7 or 30 partitions; 10,000 | 2 times DuckDB | missed: 1.0 to 1.6; met: 2.0 to 2.4 | [the sort itself](partitions.md#left-undone) |
| a clean sort | no slower than 73652c9e | met: 0.89 to 1.04 of its time, and 0.96 in the geometric mean | [the kernel's work on new pages](a-local-timeline.md#what-is-left) |

These are the clean sorts, by `benches/tables.py --engines skysort --seed 731905`, in three rounds of each commit in turn on a machine with no other work.
A figure is its round's median: of five runs for 1 GB, and of three for 4 GB.

| seconds | 73652c9e | 1c320086 | median CPU seconds |
| --- | --- | --- | --- |
| 4 GB, `clicks-csv` | 2.61, 2.47, 2.51 | 2.60, 2.46, 2.79 | 31.5; 33.0 |
| 4 GB, `clicks-parquet` | 3.34, 3.23, 3.48 | 2.98, 2.93, 3.02 | 43.0; 37.9 |
| `clicks-csv` | 0.87, 0.83, 0.87 | 0.80, 0.84, 0.87 | 9.1; 9.2 |
| `clicks-gzip-in` | 1.02, 1.06, 0.96 | 0.97, 0.96, 0.97 | 11.0; 11.0 |
| `clicks-parquet` | 0.97, 1.00, 0.96 | 0.92, 0.90, 0.95 | 11.4; 11.1 |
| `wide-parquet` | 0.91, 0.87, 0.90 | 0.84, 0.85, 0.91 | 9.9; 9.9 |
| `narrow-parquet` | 2.12, 2.12, 2.09 | 2.16, 1.97, 2.26 | 25.4; 27.4 |

Two medians are slower, by 2% and 4%. Both of those rows also have their quickest round under the new commit, so that is within the noise.
At d7967f34 six medians of seven were slower, by up to 16%. [A timeline](a-local-timeline.md) found the cause.

## Aims for the laptop and for scale

A row with no link is of fdde1d7a, with seed 0. The others were not taken again, and their pages name their commits.

| case | aim | reached |
| --- | --- | --- |
| 100 TB of random records on 10,000 workers (simulated) | 500 s, $80 | met: 448 s, $73.92 |
| [10 TB in 5 million files](../docs/internals/simulation.md#many-files) (simulated, at a19c40cc) | 1,100 s, $10 | met: 1,027 s, $7.17 |
| the laptop gone after 5 s (simulated) | as calm | met: 219.3 s, against 218.6 |
| a laptop on 2 Mbit/s; the same as the driver (simulated) | within 5%; 900 s | met: 218.6 s; 381 s |
| [the driver killed](a-driver-in-a-function.md#figures) (simulated) | 20 s more | missed: 12 to 22 s, at four moments |
| [the laptop's traffic at 10 TB](a-driver-in-a-function.md#figures) (simulated) | 10 MB | met: about 1 MB |
| [the commit of a million parts](a-tally-in-ranges.md) (simulated) | 20 s | met: 7 to 15 s |
| [`cat --key` in a large result](an-index-of-the-manifest.md) (measured) | 2 s, 3 MB | met: 0.9 s, 0.19 MB |
| [the store and all workers lost](after-an-outage.md) (measured) | 25 s more | met: 14 s; missed under a `--workers` below the quota: 64 s |
| [a million files](listing-many-files.md), and [4,000 workers](a-hundred-terabytes.md), on one machine (measured) | commit | met, once each |
| [16 and 100 machines](across-machines.md) (measured) | 1.25 times the simulator | met: 1.21; 1.10 |
| [10,000 live workers](across-machines.md) (measured) | busy through a handover | three of three commit; missed: a successor starts none for 8 to 27 s |
| [1 TB on 1,000 machines](across-machines.md) (measured) | commits | missed: only 500 could be had, and that job needed help |

## Other aims

| aim | reached |
| --- | --- |
| week 52 costs within 1.1 times week 1 | met in dollars, [on small weeks](iceberg-tables.md): 0.91 (measured). Missed with [3,000 tiny files a week](appending-to-a-year.md) |
| 9 TB that is sorted and 1 TB that is new, in 95 s for $2.50 | missed: [designed](sorted-input.md), and not built |
| the code that infers a job's state has under 3,287 lines | missed: 4,647, by [this count](one-state-machine.md#what-it-cost) |
| 20,000 plain histories, and 2,000 of each other family, pass from new seeds | met in eight families of eleven; see below |
| CI in 20 minutes | [met](ci-in-minutes.md) on an idle machine |
| the reference has at most 39,000 words | met: about 38,300 |

The histories began at seed 9830000000, at ab9c22c7. None lost or changed a record. Every failure is of a kind that is a [known issue](../docs/reference/known-issues.md), though only the first was traced.

| family | failed | how |
| --- | --- | --- |
| `relayed` | 1 | 9830001590 ran a worker too many. By its log, a driver deleted a slow worker's record and died while its own save hung, so its successor knew nothing of that worker |
| `billed` | 17 | an estimate of GB-seconds is 5 to 11% low |
| `relayed-billed` | 3 | two are 5% high, and one 28% |

From 9630000000 at 1c320086, those families had 1, 7 and 2 failures. [The first is mended](bugs/records-outlast-a-shift.md).
The last build passes 2,000 `relayed` from 9930000000, and fails 6 `billed` from 9630000000, so the 17 are likely chance.
From 9420000000 at fdde1d7a, those families had 1, 10 and 10 failures. [Two are mended](bugs/tally-outlasts-a-shift.md), and [the bills are traced](bugs/bills-that-missed-under-relays.md).
An earlier run, from 9410000000 at 037c872c, had 7 and 13 failures in those last two. Ten of its `table` histories were refused two passes, since tables' larger blocks left a worker of 64 MiB no room.
Such blocks now give way. Before that, two passes there reached about half as far as in 0.6.0.

## What measuring again found

- **One CSV file whose quoted fields begin with a line break** took 162 s and 185 CPU seconds for 1 GB, since no boundary could be proved in it.
  After 2850b25e it takes 5.9 s and 12 (`benches/small_workers.py one-csv`, under unequal loads). The benchmark had not been run since the rule for quotes changed.
- **A dead scratch bucket costs more than it did.** From the start, a real job takes 1.25 times as long as a calm one. It took 1.09, and the aim is 1.2.
  10 TB takes 202 s, where fc67bc2 took 178 (simulated). The cause was not sought.
- **The simulator is 34% too slow on a busy store,** in one run, against an aim of 15%. It makes 30% more reads there than the real job.
- **100 MB on the stand-in takes 2.8 s,** and took 1.9 at 5be6ca2. 10 GB of local files take 4.0 to 4.6 s, and took 3.3 to 3.9. Those builds did not take turns.
- **100 TB on one bucket ended with an error** at 952ff005, with seed 0 (simulated). Its clean-up starved the driver's bulletin, which fdde1d7a mends.
  Deletions in OUTPUT's bucket now go at 3,000 a second. At 94b0b869 that clean-up took 348 s and three drivers were taken for dead; now it takes 248 s, and none is. At 10 TB it takes about 3 s longer.
  That seed passed at 9e3f1313 too, without the fix.

DuckDB failed with an internal error in one of two runs of `benches/measured.py duckdb`.

## Doctor

One round of `benches/doctor.py --size 4GB`. A cell has the forecast's seconds, and the measured ones.

| condition | before `doctor` | after |
| --- | --- | --- |
| `slow-connections` | 16.0; 16.6 | 16.5; 15.9 |
| `shared-link` | 16.0; 18.6 | 19.8; 18.0 |
| `half-speed` | 16.0; 25.5 | 16.0; 15.5 |
| `growing-link` | 16.0; 29.3 | 11.1; 10.4 |
| `growing-slow-link` | 16.0; 67.1 | 22.3; 21.7 |

## Dropped, and not measured again

- The lottery: at fc67bc2, all 500 jobs finished and 483 were within their limit. The worst took 1.34 of it (simulated).
- A store with a tenth of the reads, gzip results against the engines, and the times of 10 GB on workers of 128 MiB. The docs of 44907103 have them.
