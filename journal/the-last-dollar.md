# The last dollar of the main job

The aims were $3.80 for 10 TB of clicks, $4.80 for random records, $40 for 100 TB of clicks and 1.5 cents for `4GB-mission`. **All four are missed.**
Figures are simulated with `--kill 1% --slow 1%` and seed 0, unless they say otherwise. The accounts and switches are in the commit "Experiment: switches for the plan, and accounts of requests and bills".

## Each cent

10 TB of clicks at 53d34ef0 took 165.3 s and $4.54 (`X_ACCOUNT=1`).

| | count | dollars |
| --- | --- | --- |
| sorters, 576 MiB | 2,108 | 1.23 |
| middle mergers, 768 MiB | 2,089 | 0.49 |
| last mergers, 576 MiB | 2,114 | 1.25 |
| writes to the result's files: openings, sends and completions | 76,200 | 0.38 |
| the copies that check them, half of them for a span's last file | 39,900 | 0.20 |
| their labels, and pieces that straddle spans | 16,600 | 0.08 |
| writes of runs and merged cells | 61,800 | 0.31 |
| reads of the input, runs and merged cells | 713,000 | 0.29 |
| workers' records, and the driver's reads of them | 43,800; 34,000 | 0.23 |
| workers' reads of `_job/` | 43,400 | 0.02 |
| the rest | | 0.06 |

One more write by every worker of a pass costs a cent, and so do 64 MiB of all of them for five seconds. $3.80 would take, for instance, 512, 640 and 448 MiB and a third fewer writes.

## What was tried

**Last mergers of 512 MiB.** The planner takes 576, so that they can hold cells packed and send several at once. It expects 15 sends of a span, and the simulator makes about 24.
The forecast uses the mean size of a send, but a merger gets ahead slowly, and its early sends are small and many. "Forecast sends by when a merger gets ahead" counts them so, and gives 24.

| | last mergers | seconds | dollars |
| --- | --- | --- | --- |
| 10 TB, at 53d34ef0 | 576 MiB | 165.3 | 4.54 |
| the same with `X_LAST=512` | 512 | 165.6 | 4.48 |
| the same with files of 16 pieces (`X_PF=16`) | 512 | 164.3 | 4.50 |
| 10 TB with that forecast, and the larger runs and cells of 25309dc4 | 512 | 168.5 | 4.41 |
| 100 TB on 10,000 workers, forecast | 640 | | 44.57 |
| the same with that forecast | 768 | | 47 to 50 |

The guess had been $0.20, and it was $0.06: the smaller worker makes 13,000 more writes. At 100 TB a merger that is refused fills its sends, which the new count leaves out, and the search stopped at a dearer plan. It was reverted.

**TLS.** A real last merger (`worker-512-packed`, under `perf`, on a loaded Xeon) took 3.64 processor seconds a GB (measured). All copies in the thread for I/O were 0.32 of that, and rustls and `malloc` 0.12.
`ring` encrypts in place, so an upload keeps one copy under any record layer. One of our own would thus save about 0.2 s, or 6%, which is half the step between two sizes. That is too little for 300 lines that handle keys. Reasoned, not built.

**Workers' records.** [Rarer ones](control-traffic.md#tried) had already cost as much in repeated work as they saved. The reads of `_job/` are 2 cents. Neither was changed.

## What would gain most

Reasoned, not built. A send could begin before all its cells are made, with its length fixed and its checksum left to the completion. It would keep its bytes for a second try, and still be nearly as large as the pool, where now it is half.
That saves about 15 writes a span, or $0.15 at 10 TB. At 100 TB it would let last mergers have 512 MiB, for about $3. The policy would have to tell an upload that waits for its merger from one that has stalled.

`4GB-mission` was not run again. Its functions and the writes of its intermediates [take 1.2 of the 1.5 cents](control-traffic.md#where-they-go).

## The bill's rare misses

In seeds 0 to 599 of the `billed` histories, two bills missed their 5%. The guess was survivorship: that frozen workers are the ones whose replies do not come. Each row was set against its worker's true time (`X_ROWS=1`), which showed another cause.

A freeze after the last record strikes workers that end early, and hardly ever one that finishes its span. One mean for both billed the first too little and the second too much, and the first are the ones that go untimed.
In seed 921002148, 37 rows that had yielded were 130 s short, and 65 that had finished were 87 s over. In seed 473 a later `status` took finished workers whose replies were lost for frozen, and gave 105.7%.
Rows are now compared with those that ended alike (8470d30b). A later `status` then gave 96.3 to 103.3% in those 600 seeds.

**That did not end the misses.** After later changes had moved its draws, seed 921002148 gave 93.7% at 5b7f0237. That history has not been traced. The likely cause is that few workers that ended early are timed, so their mean is noisy.

**Seed 533 also misses, at 90.5%.** Eight workers are frozen as it ends. The first of them wakes in the second between the bill and the command's end, so the judge no longer excuses the sort, which could not have known. `status` then gives 99.8%.
The judge was left as it is. A sort's own figure is also about 0.3% low on average where workers freeze, and was at worst 96.0% in the other seeds.
