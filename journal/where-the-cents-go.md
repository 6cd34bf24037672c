# Where the cents go, and larger cells

Figures are simulated with `--kill 1% --slow 1%`, a driver on the laptop and seed 0, unless they say otherwise. *Before* is 2133117a, and *after* is "Keep cheap jobs and slow links as they were".
That also has several functions and the quicker commit, which gave most of the seconds. The `X_` switches are in "Plan larger cells and unequal runs, with a switch for each lever".

## 10 TB of clicks

| dollars | before | after |
| --- | --- | --- |
| sorters (768 MiB, then 640) | 1.64 | 1.37 |
| mergers of the middle pass (768 MiB) | 0.48 | 0.49 |
| mergers of the last pass (512 MiB) | 1.11 | 1.11 |
| writes of runs (337 MB, then 505) | 0.15 | 0.10 |
| writes of merged cells (163 MB, then 204) | 0.31 | 0.25 |
| writes and copies of parts (120 MB, then 161) | 0.83 | 0.65 |
| other writes, mostly workers' records | 0.25 | 0.24 |
| reads | 0.42 | 0.37 |
| in all, with the brief steps | 5.23 | 4.62 |

| seconds until | before | after |
| --- | --- | --- |
| the median sorter starts | 2.9 | 2.9 |
| it ends | 71.1 | 69.0 |
| the median merger of the middle pass starts | 73.7 | 71.0 |
| it ends | 92.7 | 90.5 |
| the last digest is stored | 95.2 | 92.6 |
| the median merger of the last pass starts | 98.5 | 95.5 |
| it ends | 167.6 | 162.8 |
| the last one ends | 170.2 | 167.3 |
| the manifest is stored | 179.6 | 168.5 |

## What was built

- **The search chooses the sizes of cells and blocks.** They came from formulas with a fixed fee, which knew neither a result's compression nor that blocks take memory from cells.
- **A dear job's price counts for more.** Plans were ranked by seconds × dollars^0.12, which paid $117 for 100 TB. The power now rises to 0.32 above a dollar.

Each alone, on [half the main job](unequal-runs.md#each-lever-alone), with two seeds:

| | switch | the last pass's median span ends | dollars |
| --- | --- | --- | --- |
| **both** | | 160.4, 159.6 s | 2.27, 2.25 |
| the usual sizes | `X_CF=1 X_BF=1` | 159.0, 158.7 s | 2.48, 2.47 |
| the old weight | `X_DEAR=0` | 157.7, 158.0 s | 2.59, 2.59 |

So the money costs about 2 s, and [unequal runs](unequal-runs.md) win those back.

## On real workers

`benches/measured.py worker-512-packed worker-640-packed --gigabytes 4.8` now makes cells of a third of the memory, from 160 sources. Measured once, with a load of 90 on 32 cores:

| MiB | parts | peak memory | links busy in the three passes | CPU seconds a GB |
| --- | --- | --- | --- | --- |
| 512 | 171 MB | 469 MiB | 0.78, 0.80, 0.88 | 4.9, 1.4, 3.5 |
| 640 | 200 MB | 585 MiB | 0.85, 0.93, 0.92 | 5.5, 1.4, 3.2 |

The parts fit. But a sorter of 640 MiB has only 4.6 CPU seconds for each GB of its link, and the model takes 4.2. On this crowded machine it did not keep up. With a load of 35 to 56 it took 2.8 to 3.7, and did. `skysort doctor` measures the processor, and plans follow it.

## 100 TB

Random records, `--concurrency 10000 --scratch-buckets 64`; the aim is 500 s and $80. All rows but the first have 20 functions, and a driver with `--client-link unlimited --client-round-trip 1ms`.
From the third on they have `--tune start_bytes=1` too.

| | workers (MiB) | runs | seconds | dollars |
| --- | --- | --- | --- | --- |
| before | 1,536 in all passes | 631 MB | 515 | 117 |
| the new weight | 768, 512, 1,280 | 306 MB | 690 | 86 |
| **"Plan runs that the input's bucket can serve"** | 1,280, 512, 1,024 | 505 MB | 535 | 88 |
| "Leave a tenth of the input bucket's reads spare", reverted | 1,536, 512, 1,024 | 631 MB | 526 | 93 |

The forecast counted one read for a split, but a sorter makes nearly four. Cheaper sorters therefore asked too much of the input's bucket, and the sort took 317 s.

I guessed that the third row was still too near that limit. The fourth showed otherwise. These causes were left, and [were mended later](a-hundred-terabytes.md):

- **9,900 sorters start within one second,** and open 30,000 streams on the input's one bucket. Nearly nine reads in ten are refused, and the sorters end 10 s late.
- **That lowers the one rate by which all reads are paced,** from 352,000 a second to 1,700. It was 3,300 when the sort ended, though the merges read 64 other buckets.
- **The median merger starts 35 to 45 s after the median sorter ends.** Meanwhile thousands of sorters' last runs are handed out again.
- **Spans of one merge differ by 40 s,** so 11,000 more are started to even out the middle pass. Repeated work costs about $10 in all.

The next step is to pace the sorters' starts by the input's bucket, with a rate of its own. Without that repeated work the third plan would cost about $80 (arithmetic).

## What failed

- **No memory for sips** (`X_SIPS=0`) saved a few cents. With `--keys few --idle-timeout 5s` it took 253 s for 233, and on one bucket 473 for 285.
- **A power of 0.42** (`X_DEAR=0.3`) took clicks to $4.55, and a zstd result from $4.88 to $4.52. Both had larger runs and parts, and so longer repairs. Seconds come first.
- **Larger cells for jobs of a few cents** took 10 GB on 32 links of 10 MiB/s from 98 to 103 s. A job under ten cents keeps the usual sizes.
- **Larger parts cost where one connection is slower than the link.** A merger holds two parts, and would need two uploading beside the one that it makes. Its span then takes about 80 s for 67.

## What is left

| job | aim | after | the rest goes to |
| --- | --- | --- | --- |
| clicks, two seeds | 167 s, $4.50 | 168.8 s, $4.62 | 2 s of invocations on the laptop's link; 4.5 s from the median last span to the end, for whole parts and stalled uploads; $0.34 of copies |
| random records | 218 s, $5.60 | 221.2 s, $5.75 | 4 s at each end of the middle pass; runs that two must fit in a sorter |
| a zstd result | 124 s, $4.50 | 120.3 s, $4.88 | sorters of 768 MiB, and parts of 83 MB, which the planner prefers for their speed |
| 40 MiB/s streams | 185 s, $5.00 | 184.7 s, $4.91 | |
| a shared link | 225 s, $5.30 | 226.0 s, $5.79 | workers that are sized for a link of each direction |
| no scratch buckets | 212 s, $4.70 | 214.4 s, $4.80 | the openings of both merges on one bucket |
| 1 TB | 28 s, $1 | 31.3 s, $0.94 | the same fixed seconds as at 10 TB |
| 100 GB, five seeds | 12 s, $0.25 | 13.5 to 15.2 s, $0.24 | nine in ten mergers have ended by 11.2 s; then a stalled one, and the commit |

Smaller workers or two passes, once a running job sees that its link is shared, were not built. By arithmetic, mergers of 512 MiB in the middle pass would save $0.30. But sorters that
are a fifth slower look the same on a shared link and on a slower one. A deployment that `doctor` has measured is planned for its link from the start.
