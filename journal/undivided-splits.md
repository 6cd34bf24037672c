# A split that outlasts its workers

## The problem

A Parquet row group or a gzip file can be decoded only from its start, so it is one cell however many runs it spills. At fb35f82 a cell was
given up after 16 failures, and each attempt made and uploaded every spill again.

Measured: one row group of 2.5 million rows (103 spills), four workers of 64 MiB, `--kill-after-put 15%`. The last two rows are debug builds.

| | outcome | uploads of spills | distinct spills |
| --- | --- | --- | --- |
| fb35f82 | gave up | 694 | 95 |
| stored spills are not made again | gave up | 80 | 77 |
| **and a new spill renews the cell's attempts** | sorted, three seeds of three | 108 to 112 | 103 |

## Not making them again

A spill's label has its records' totals and the sizes that the split's facts need. Before it merges a run, a worker asks for that label, until
one is lacking. That costs a first attempt one HEAD for each split that spills. The rows are still decoded and their chunks sorted: to skip those
would need the decoder's state in the store, which was not built.

## Counting them

The first design had each worker report its spills in its record, and was built. But these attempts lived about a second, often less than a record's
period, so the driver would seldom have heard. It lists the split's spills instead, after a sorter of a table has failed. A listing cannot be out of
date, and a split has only so many spills, so a job still ends.

## Where it ends

A worker must live long enough to decode as far as the first missing spill. The first test killed workers at half of all their uploads, and failed on
a busy machine. Its request log showed the last 16 workers dying as they stored their records, before they had reached a new spill, so the job was right
to stop. The test now kills every worker at its first run.

## Giving up early

At 2133117a one gzip file of 300 GB of text stopped its job after 12,992 s (simulated). A worker now takes its best rate over periods of 20 s, and stops after two if the file would take 1.25 times
its life. Three must say so, since one may be slow. The job stops after 124 s, and names the file and the rate. The margin is for later attempts, which do not make stored runs again.
