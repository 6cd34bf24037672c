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

## A successor keeps the stored files

A successor once uploaded all its cell's files again. If 15% of uploads kill a worker, a cell of 22 files then takes 36 tries (reasoned).

| option | why or why not |
| --- | --- |
| look only on a retry (reasoned, not built) | A resumed job's first attempts are no retries. |
| list the folders (reasoned, not built) | A large partition has thousands of other cells' files between them. |
| **a HEAD before the upload** | It adds 7% to the price of a file's requests. If the first 16 files of a batch of 64 are absent, nobody began the rest, so those get no HEAD. |

A file that is there is still read back, and a damaged one gets its next edition. A wrong "absent" costs only a refused upload.

## Whether the column stays in the files

Keeping it was the first guess, since nothing would then have to restore it. pyarrow 27 refused all three types that were tried (`Field k has incompatible types`), and DuckDB 2.0.1 read them.
So Parquet leaves it out where a folder gives the value back. A checksum of the narrower rows would not notice a row in the wrong folder, so the converter appends the partition's key to each row, where
the encoder does not look. `verify` appends it from the folder's name. Text keeps its rows' bytes, and with them the column.

## The forecast

A limit of twice the forecast stopped a sound job of 252 files. The price now has a write and two reads for each file. Plans are still compared without them, so no plan changes.
The number of partitions is the largest of three guesses (`tables/src/partitions/count.rs`).

| guess | where it serves |
| --- | --- |
| the sample's distinct partitions, and Chao's estimate of the unseen ones | rows in no order |
| the values of the input's folders | Hive's layout |
| the periods between the first and the last time, in the sample and in Parquet's footers | logs in order, and row groups too large to sample |

Too high a guess makes `--max-cost` refuse a sound job. So levels are not multiplied, at most 10,000 unseen partitions are guessed, which is 6 cents, and none under `--where`.
The guess stays low for ordered values that are not times, for one long text file in order, and for Parquet's other columns in large row groups.

With that forecast, `cost-limit-counts-across-resumes@partitioned`, seed 4100097, got past its control, and then spent 116% of its limit (measured). Each resume listed the later editions of each of 285 lost files, for a fifth of the limit.
Now a HEAD must first find the next edition. One that is missed beyond a gap is only made again. The limit keeps back the price of those two HEADs for each partition that is expected.

## What failed

- `01234` is guessed to be a number, so its folder was `zip=1234`, which DuckDB prefers to the file's own column. The first fix knew only leading zeros, and `4.10` still went into `4.1`. Now any spelling that a folder would lose makes the partition text, or fails the job if it comes after the sample.
- A column with only `NA` is guessed to be of numbers but stored as strings, and the job fails. b8250a12 took it as text, and that was undone: numbers after such a sample became strings, with exit 0.
  For a column that is empty in text, each row of the Parquet beside it is checked.
- Patterns are not to apply to an INPUT that is a result, but that rule knew only parts at the top. `--include` silently cut a partitioned result down until a trial by hand showed it.
- A result's folders were first read like any others. Then `o.c=` gave a column that hid the nested field, and one partition as INPUT lost its column. The manifest now says what each level is.
- A local file's label is a second file with an fsync of its own. The list now has the summaries, and local files in folders have no label.

## Speed with few partitions

Three changes came from profiles of the inputs of `benches/partitions.py`, on 8 workers. None was timed apart.
They are 979da7ca, bea02a0f and 814e1c97, and are not in 0.7.0: the check of the promises did not cover them.

| change | why | share of one profile of CSV in 30 partitions |
| --- | --- | --- |
| a period is found among sorted integers | a B-tree of keys took 1.7% of a sort by day, besides its calls to `memcmp` | has no periods |
| a dictionary with no branch for a new number, which keeps its hashes | whether a value is new cannot be predicted | about 5% before, and 4% after |
| plain fields of CSV are shredded in blocks | each string took two calls and a `memcpy` | 4.8% before, and 4.1% after |

These are seconds of user time. Both builds were incremental, and ran side by side three times on a shared machine.

| | before | with all three |
| --- | --- | --- |
| CSV, 30 partitions | 17.4, 17.6, 16.4 | 16.1, 16.3, 15.5 |
| Parquet, by day | 13.4, 14.4, 12.7 | 12.0, 13.0, 12.8 |

So CSV gains about 7%, and Parquet's ranges overlap. The kernel keeps a quarter of the time, zstd 9 to 18%, and the rows' checksums 3 to 4%.

## Left undone

- The goal was twice DuckDB's speed. On a busy machine, `benches/partitions.py` gave 0.9 to 1.2 times with few partitions, and 1.5 to 1.8 times with 10,000. A profile of 400 MB of Parquet is flat, with 7 partitions, with 10,000 and under `--where`: no function has over 10%, and zstd's are among the largest. So no small change closes the gap. [The docs](../docs/internals/table-performance.md) have today's figures.
- Files in folders are read back by their worker, and not [checked by the store](the-store-checks-its-parts.md). So the result crosses the link once more. A cell with one large file could use the copy.
- Neither the forecast's time nor the simulator knows of partitions. No figure for 10 TB exists.
