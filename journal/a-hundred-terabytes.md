# 100 TB on 10,000 workers

Figures are simulated unless they say otherwise, with seed 0 and `--kill 1% --slow 1%`. The job is `--size 100TB --concurrency 10000 --scratch-buckets 64`, and its aim was 500 s and $80.

## The problem

9,900 sorters started within a second, on an input bucket that serves 5,500 reads a second. Its refusals cut the one rate by which all reads were paced, though merges read 64 other buckets.
The cells of slow sorters were then held back for two minutes, and the middle pass began 40 s late. And since each split took three reads, only large sorters kept within that bucket's rate.

## What was built

- **Each bucket's refusals govern only that bucket.** The input's still excuse a sorter that is slow.
- **Sorters start at the pace of the input's bucket,** beyond a burst of one second's reads.
- **A plan may read a split over fewer connections,** its *lanes*, if the bucket has under 2.5 reads a second for each sorter. One connection may be slower than the link, so one lane must gain 4%.
- **One search of the attempts serves many thefts.** Each theft took two looks at all 10,000, which was a third of the simulator's time at a pass's end.

| build | workers (MiB) | lanes | seconds | dollars | the simulator's CPU seconds, and GB |
| --- | --- | --- | --- | --- | --- |
| 4d13f5b1 | 1,280, 512, 1,024 | 3 | 544 | 87.94 | 748, 4.3 |
| the first three, 3f09ce34 | 1,024, 512, 1,024 | 2 | 465 | 74.65 | 581, 3.6 |
| **all four, 6ed98ed2** | the same | 2 | **463** | **74.63** | 607, 3.5 |
| that, with `X_SORT=640` | 640, 512, 1,024 | 1 | 483 | 68.55 | 698, 4.3 |

The first three were not simulated apart. By the forecast, lanes are worth $5.30 and no time, which leaves $8 and all the seconds to the other two.
The simulator ran with `--log`, under a load of about 200 on 32 cores. The fourth change shows no gain here, since the first had left few thefts.

The forecast rates the last row's plan best, at 447 s and $66.84, but the search does not reach it. That was left so: its fan-in of 760 makes the middle pass end late, and seconds come first.

## Where the seconds and the dollars go

| seconds | until |
| --- | --- |
| 7 | the median sorter starts |
| 134 | it ends; the links need 128 for each pass |
| 6 | the median merger starts, after 4 s of cuts |
| 133 | it ends |
| 7 | the last digest is stored |
| 9 | the last pass's cuts are placed |
| 11 | its median merger starts: 64 buckets serve 4 million openings |
| 136 | it ends |
| 19 | the last one ends. The last parts' copies were throttled by the one bucket that took them all, which 44b685bd has changed |
| 3 | the manifest is stored |

| dollars | for |
| --- | --- |
| 22.70, 10.90, 22.80 | the workers of the three passes; their links' time alone is 21.20, 10.60 and 21.20 |
| 0.50 | the brief steps, the drivers and killed workers |
| 1.20, 4.80, 3.50 | writes of runs and of merged cells, and writes and copies of parts |
| 2.60 | other writes, mostly workers' records |
| 5.60 | reads, of which the openings of merges are 4.40 |

Both tables are from the log of the second row.

## Elsewhere

| job | 4d13f5b1 | after |
| --- | --- | --- |
| 10 TB of clicks, quota 10,000 | 121 s, $8.74; on one function 102 s, $6.78 | 80 s, $7.42 |
| 10 TB of random records, quota 10,000 | 148 s, $11.24 | 98 s, $10.83; with `--workers 7000`, 100 s and $8.42 |
| the same, quota 2,000, seed 1 | 221.0 s, $5.82 | 220.7 s, $5.81 |
| 10 TB of clicks, quota 2,000, seed 1 | 168.0 s, $4.58 | 169.6 s, $4.60 |
| 1 TB of clicks, seed 1 | 28.8 s, $1.06 | 28.5 s, $1.03 |
| 100 GB of clicks, seeds 1 and 2 | 10.6 and 10.5 s | 10.9 and 10.9 s |

Without the pacing of starts (`--tune input_burst=1000`), the first row takes 97 s and $8.15.
The old figures for 10 TB of clicks are from a slightly earlier build. In the second row the planner takes too many workers: it forecasts 88 s.

## 4,000 real workers

Measured at 56fc005e on 32 idle cores, with a cloud driver: `SKYSORT_DRIVER=cloud benches/two_thousand.py --dir /dev/shm --workers 4000 --size 7GB`.
Of three runs, two were cut off after 280 s, which included making and verifying the data, and left no figures. The other committed in 202 s, twice its forecast, and was verified.
It had 3,999 workers at once. Its drivers took 47 CPU seconds, or 2.4 ms for each invocation, and 319 MB, or 80 kB for each worker.
The machine was 70% busy on average, and 1,700 workers were replaced or copied as slow, silent or overdue. No real run has shown the gain of the changes above.

## Wrong guesses

- That the forecast could leave out every split's first read, which is made ahead of need. 100 GB then took 922 workers for 768, and $0.29 for $0.26. Only those after a sorter's eighth are left out.
- That a million files had become slower by the scheduler's fault. [It was the model's](admitting-readers.md#a-flaw-of-the-model).
