# Partitions: a cell with many files

## The problem

A result that is sorted by user makes a query for one day read all of it. Sorting by the day first is not enough: cuts fall by size, so files cross days,
and engines prune by folders. The commit, the scheduler and the clean-up all took a cell for one object whose name is known in advance.

## Where a file ends

| option | why or why not |
| --- | --- |
| a cut at each partition's start (reasoned, not built) | Cuts come from the first key of each block, so a small partition is never seen. Sorters would have to report every value, and 10,000 partitions would be 10,000 cells. |
| a job for each partition (reasoned, not built) | The input is read once for each, or needs one more pass. |
| **cells as before, with a file for each partition in them** | The partitions lead the key, so one with 90% of the rows is cut like any range. The planner, the cuts and the scheduler are unchanged. |

A cell stores its files, and then their list in the place of its blank. Whoever asked whether a cell was stored already looked there. It costs one more PUT for each cell.
The commit needs a listing under `dt=` in place of `part-JOB-`, and a worker that tallies a range lists only between its receipts' names.

Each file has its own editions. One edition for a whole cell would be simpler, but a cell of 1,000 files on a store that damages 1% of writes would come out whole once in 23,000 tries.

## Whether the column stays in the files

Keeping it was the first guess, since nothing would then have to restore it. pyarrow 27 refused all three types that were tried (`Field k has incompatible types`), and DuckDB 2.0.1 read them.
So Parquet leaves it out where a folder gives the value back. A checksum of the narrower rows would not notice a row in the wrong folder, so the converter appends the partition's key to each row, where
the encoder does not look. `verify` appends it from the folder's name. Text keeps its rows' bytes, and with them the column.

## What failed

- `01234` is guessed to be a number, so its folder was `zip=1234`, which DuckDB prefers to the file's own column. The first fix knew only leading zeros, and `4.10` still went into `4.1`. Now any spelling that a folder would lose makes the partition text, or fails the job if it comes after the sample.
- Patterns are not to apply to an INPUT that is a result, but that rule knew only parts at the top. `--include` silently cut a partitioned result down until a trial by hand showed it.
- A result's folders were first read like any others. Then `o.c=` gave a column that hid the nested field, and one partition as INPUT lost its column. The manifest now says what each level is.
- A local file's label is a second file with an fsync of its own. The list now has the summaries, and local files in folders have no label.

## Left undone

- The goal was twice DuckDB's speed. [On a busy machine](../docs/partitions.md#speed) it is 0.9 to 1.2 times with few partitions, and 1.5 to 1.8 times with 10,000. No quiet machine has timed it, and no profile was taken.
- Files in folders are read back by their worker, and not [checked by the store](the-store-checks-its-parts.md). So the result crosses the link once more. A cell with one large file could use the copy.
- Neither the planner nor the simulator knows of partitions. No figure for 10 TB exists.
