# Cell and run sizes

All figures are simulated, with 1% of invocations killed and 1% slow unless it says otherwise. Sizes are numbers in a plan,
so both sides of this trade-off run on one commit. The first sweeps were made at ac19171, when every worker had 2 GiB, by
overriding the planner's constants. They are means of 5 seeds.

## Runs

A sort worker uploads nothing until its first run is complete, so each span loses one run's time. Smaller runs lose less,
but raise both fan-ins. For 10 TB:

| run | fan-ins | seconds | requests |
| --- | --- | --- | --- |
| **730 MB, the largest that fits twice** | 161, 86 | 273 | 0.98 M |
| the same | 280, 49 | 292 | 1.12 M |
| the same | 119, 116 | 280 | 0.94 M |
| 510 MB | 190, 104 | 282 | 1.10 M |
| 360 MB | 196, 140 | 294 | 1.27 M |
| 210 MB | 240, 196 | 323 | 1.59 M |

The expectation was that a very small last fan-in would win, since only the last merge's openings cannot be hidden. It does
not: the middle pass cannot hide 280 either.

On 32 workers at 10 MiB/s, in two passes with 5% of each fault, runs of 39, 26 and 20 MB gave 82.5, 80.4 and 80.1 s (40
seeds). The planner takes 39 MB, because it assumes a link on which the openings weigh more.

## Cells

A cell is what a fault costs and what an upload lags by. Each one also costs a read by the digest, a read where a stream
runs into it, and a line of the manifest.

| cell | seconds for 10 TB | requests |
| --- | --- | --- |
| 106 MB | 291 | 1.20 M |
| **212 MB** | 273 | 0.98 M |
| 425 MB | 283 | 0.86 M |
| 700 MB (with smaller runs) | 309 | 0.86 M |

The first rule was 24 cells for each worker. That gave 1 TB 48,000 cells of 21 MB, and it took 91 s. One cost grows with
the size and the other with the number, so the best size goes as the square root of the data. With that rule 1 TB took
65 s, and 100 GB fell from 30 to 22 s.

A fixed floor of 6 MiB was a mistake. On a link of 512 KiB/s it left one cell a worker and no overlap, and a real run went
from 102 to 186 s. The floor now scales with the link, and a worker has at least four cells.

## With workers of several sizes

A run's size is now mostly a matter of money, since it sets the sorter's memory: see [the planner](planner.md). With scratch
buckets, reads are cheap, and runs of 250 to 300 MB do best.

The two kinds of cell have different fees (dfcc905). A merged cell costs two reads. A file of the result costs the commit about
60 µs, or 0.3 ms where the laptop checks the files itself. At 10 TB both are now held to about 140 MB by workers of 512 MiB.
On mergers of 640 MiB, merged cells of 142 MB in place of 219 took 1.5 s longer, and files of 106 MB in place of 154 made no
difference.

The search may also enlarge the files for the commit's sake. At 10 GB, 1,600 files took 1.0 s to commit and 550 took 0.5 s. At
first it could go up to 38 MB. On real workers at 10 MiB/s that gave files of 22 MB, each 2 s of the link, and the job was
1.5 s slower. The limit is now 9 MB (a580784).

How plans are ranked, and how the forecast was fitted, is in [the planner](planner.md).
