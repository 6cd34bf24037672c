# Blocks by column

**Problem.** Each pass compresses its rows again. For JSON the planner chose LZ4, since zstd took too long, and so sent 64 bytes
for a click that Parquet holds in 22.

**Choice.** Under zstd, a block of [typed rows](typed-rows.md) is first laid out as *sheets* of up to 256 kB. A column's value repeats one of
its last 127, or shares its start with the one before. What is left is compressed in stretches, each with its own entropy code.
Rows that suit no sheet are compressed as they are. The planner still chooses between this and LZ4.

## Measured

    benches/table_workers.py clicks-gzip-to-parquet nested-gzip-to-parquet --gigabytes 0.3 --seed 78 --binary A B C

These are the workers' CPU seconds for three passes on the stand-in, and the MB that they sent, the result's 51 to 57 included. The load was about 150.

| | clicks | MB | nested | MB |
| --- | --- | --- | --- | --- |
| 2133117a | 7.4, 7.5, 6.2 | 393 | 10.4, 10.0, 9.3 | 389 |
| typed rows | 5.5, 5.1, 5.3 | 321 | 6.7, 7.0, 6.2 | 328 |
| and sheets, at "Give the planner and the simulator the costs of typed rows" | 6.7, 6.2, 5.9 | 218 | 7.1, 7.0, 7.1 | 327 |

So sheets halve the bytes of the shuffle, and give back half of the processor time that typed rows saved. For nested events the planner
kept LZ4 here. The last row also has other work in it, among it the transform.

The wrong guess was that columns would take a quarter of the time, since the entropy coder sees a third of the bytes. Dealing them out
costs as much as that saves: about 14 ns a token to write, and 7 to read. For a row in blocks of 100 kB, in one process:

| row | LZ4: bytes, ns to write and to read | sheets |
| --- | --- | --- |
| clicks, 127 bytes | 49, 124, 26 | 25, 198, 131 |
| nested, 391 bytes | 128, 434, 96 | 63, 1,026, 545 |
| 55 columns, 978 bytes | 699, 1,252, 264 | 355, 3,352, 1,158 |

Those are of a first writer that coded row by row, and was not committed. The one that codes column by column is no faster beyond the noise.
Stretches of 3,000 bytes, not 1,500, and a brief search then took 13 to 22% off writing, for up to 7% more bytes.
With 55 columns sheets gain little on plain zstd: a block has too few rows for values to repeat.

## At 10 TB, simulated

    skysort simulate --size 10TB --kill 1% --slow 1% --format jsonl --compress gzip --to parquet --seed 1

| seeds 1 to 3 | seconds | cost |
| --- | --- | --- |
| 2133117a | 111 to 113 | $7.13 to $7.17 |
| "Give the planner and the simulator the costs of typed rows" | 90 to 91 | $6.11 to $6.14 |

The second has the other changes between the two commits as well. The target was 78 s and $4.80. With the old costs for a GB, the smaller
rows simulated at 84 s and $5.48, which was no real gain. The new costs are fitted to one worker of the stand-in on `gen`'s clicks, in ns a row:

| | sort | middle | last |
| --- | --- | --- | --- |
| 2133117a, measured | 1,472 | 628 | 1,198 |
| typed rows and sheets, measured | 1,391 | 755 | 948 |
| the model of those | 1,334 | 720 | 945 |

On these rows, then, the gain is nearly all the link's and the memory's. The processor's time is much the same.

## What is left

Blocks are now about 30% of the workers' time, and waking threads 9%. Both fall as blocks grow, and the planner's 60 to 90 kB does not
allow for that. A middle pass that moved coded values without expanding them would save more. Both are reasoned, not built.
Rows of Parquet, and text that stays text, have no sheets.
