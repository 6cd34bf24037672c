# A fixed-width result in zstd

**Problem.** Storing a result for a month costs thirty times what sorting it does. And once the middle pass moves packed records, the last
pass is the only one that waits for its uploads: 64 s of the 152 s floor for 10 TB of clicks.

## Writing

The last merge already had a writer for files that are not plain records, for tables and `--unique`. It now passes fixed-width records
through the compressor that text uses: one frame at level 1, with zstd's checksum. Such a file's label has its size and CRC-32, so the
commit's checks and repairs needed no new case. The price is that a job of one pass cannot compress, and a small one takes two.

| level, on 200 MB of sorted clicks (measured) | ratio |
| --- | --- |
| -1 | 2.15 |
| **1** | **3.51** |
| 2 | 3.46 |
| 3 | 3.31 |

Higher levels are slower and no smaller here. Level 1 took 1.6 processor seconds a GB, the median of 15 tries on one file, with the library
alone. The planner and the simulator use 2.0. The difference is assumed, for taking records one at a time. A single cold try on a busy machine
took 3.3, so this constant deserves a measurement in a worker.

The planner takes the ratio from the sample's blocks of 64 kB. A whole file does better than that, so with `--file-size 10MB` the files of
clicks had 8.1 MB (measured).

The manifest has format 3. A new field in format 2 would not do: readers ignore fields that they do not know.

## Reading it as input

| option | |
| --- | --- |
| Treat it as a table's compressed files are: whole files, with an estimated size | Reasoned, not built. Runs would spill, and the proof would lose its check that the records add up to the input's size. |
| Write many frames and a table of them, so that a split can start anywhere | Reasoned, not built. It saves the rereading below, but needs another format, and a read of each file's end. Some readers stop at the first frame. |
| **Let the file stand for its records** | The manifest gives their exact size. Splits, the plan, the proof and `verify` see a plain file, and only the download knows better. |

The cost is that a worker reads and expands all of a file for any piece of it. That is at most one more file for each split, on average, and such
a file once fitted in a worker's memory. It is worst when a result of a few large files is sorted by many workers. The planner does not know
of this, nor that the input is smaller on the link. A file without its manifest is still refused, since nothing gives its size.

A byte that is misread usually stops the decoder before the store's CRC can be compared. So the download reads on to the file's end, and only
then decides: a wrong CRC means that it reads again, and a right one that the file is damaged.

## What it gains

Measured: 320 MB of clicks, three passes, 16 workers of 64 MiB with links of 1 MiB/s, 1% killed and 1% slow. The runs alternated, on a busy
machine and a build for debugging.

| result | seconds | GB-seconds | stored |
| --- | --- | --- | --- |
| plain | 48.8, 50.6 | 47.4, 47.2 | 320 MB |
| zstd | 35.9, 34.3 | 34.0, 33.3 | 91 MB |

Simulated at d3cc0c4: 10 TB of clicks, with 1% killed and 1% slow.

| result | seconds | cost |
| --- | --- | --- |
| plain, seed 1 | 173 | $4.79 |
| zstd, seed 1 | 132 | $4.69 |
| zstd, worst of 10 seeds | 138 | $4.73 |
| zstd on one bucket, seed 1 | 182 | $4.38 |

The target was 135 s and $5.70. Eight seeds of ten meet the time. The forecast is 148 s.
