# When a table's splits are aligned

**Problem.** A worker found the ends of all its splits before it read any. At 10 TB a worker has about ten, so the whole fleet queued for
the input bucket's 5,500 reads a second while its links stood idle: about 20 s (simulated). The request log of a real job showed why there were so many
reads. Half of the looks at a CSV file were at its first 16 KiB, once for each boundary. A Parquet footer was read for each boundary, and again
for each stretch that was decoded.

| option | |
| --- | --- |
| Align each split when the decoder reaches it | Reasoned, not built. The link would stand idle for two round trips at every split. |
| Align them all in the background, as fast as possible | Reasoned, not built. The first splits would still queue behind other workers' last ones. |
| Find a boundary in the bytes that are being downloaded anyway | Reasoned, not built. It saves the remaining looks, but those bytes are checked only at the file's end, and two neighbours must agree. |
| **Align one split ahead of the download, and keep each file's ends** | Built, in 117d87c. |

A split starts where the one before ended, so each boundary is sought once. A file keeps up to 1 MiB of its start and of its end, as they
were read twice. A larger footer is still read each time.

## What it gains

Measured: 640 MB of clicks in 8 files, 16 workers of 64 MiB with links of 4 MiB/s. The bucket allows 44 reads a second, which is a worker's share at
10 TB. The two builds alternated on a busy machine, and had the same planner. Times run from the first read of the input.

| | reads of the input | 503s | seconds to the 16th run | seconds to the last run |
| --- | --- | --- | --- | --- |
| CSV, before | 944, 1,040 | 2,022, 1,978 | 16.4, 16.9 | 29.3, 31.5 |
| CSV, after | 581, 516 | 725, 227 | 5.7, 7.5 | 17.7, 19.5 |
| Parquet, before | 510, 535 | 1,207, 846 | 7.2, 8.8 | 15.4, 21.6 |
| Parquet, after | 155, 164 | 142, 151 | 2.8, 2.7 | 9.7, 13.3 |

The two changes were not timed apart. The fall in reads is all due to the kept ends. Parquet needs no look but its footer, so it gains from those too.

Simulated, for 10 TB with 1% killed and 1% slow, on one seed. The planner now chooses more and smaller runs, since a split costs less.

| | 36160ee | d3cc0c4 |
| --- | --- | --- |
| CSV | 240 s, $12.81 | 228 s, $9.62 |
| Parquet | 141 s, $9.01 | 113 s, $7.48 |

## What went wrong

- The new model first gave CSV two looks for each boundary, as [a file without quotes needs](text-boundaries.md). The request log showed
  the second at only one boundary in twelve, since clicks have a quoted field now and then. The model has one.
- A boundary is now sought while the worker's memory is full, where before it was empty. That takes a few megabytes at most for text, which
  the decoder's share has room for, since a file that is divided needs no window to be decompressed in. A very large footer is parsed beside the decoder's
  own copy, and for both ends of a task's first split at once. The library's form of one without statistics is about eight times the stored one, so a footer of 3.3 MB ran
  every worker of 128 MiB out of memory. The library is now given one row group at a time (14a4c14), and that job peaks at 109 MiB.
