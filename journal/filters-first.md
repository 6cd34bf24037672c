# Filters first, and fewer values typed

## The problem

A `--where` that kept 3% of Parquet took about three times as long as Polars. Every column of every row was decoded, and each number was encoded as a sort key to be compared.
Converting CSV was slow in another way: one column of prices, dates or booleans sent every record through the profiler's walk.

## Filters

The compared columns of a row group are now judged first, a batch at a time, into a bitmap. The others are then decoded only for its rows.

| question | chosen | against (reasoned, not built) |
| --- | --- | --- |
| How is a batch judged? | By the same code that judges a row, asked once for each *code* of a value. A row that may be at fault is left to the old way. | Kernels for each type would be a second statement of every comparison, with its rules for floats, decimals and literals. |
| What is a number's code? | The stretch between two literals that it lies in. Their places are found by bisection, asking that same code. | Learning the stretches from the values fails on a rising column, where each value is new. Past 256 literals the bisection costs too much, and dictionaries or single rows serve. |
| What is a string's? | Its entry in the dictionary. A plain string is judged only if no earlier part of the condition has decided. | |
| Are the compared columns decoded twice? | No, their kept values are held, within an eighth of the memory. | For `LIKE` on URLs that would repeat the largest decompression. |
| How are other rows passed over? | Under one row in twelve, values and whole pages are skipped. Otherwise, and in lists, a batch is decoded and then picked from. | Skipping costs a call for each run of rows. The twelve is an estimate, and was not tuned. |

Columns of JSON, and columns that `--type` converts, are still judged row by row, since their values can be bad rows whatever the condition says.

## Typing

A record whose values all have *classes* that their columns are known to hold is not walked. Dates and CSV's booleans had no class, and a short fraction could not have one, since `4.10` beside `4.1` makes text.
There are now six classes of short fractions, by their places and a last zero, which a column holds once it has too many values to be versions. A column of a few fractions, such as discounts, is looked up value by value, and the walk visits only such fields.
The fields of a record are found from one mask for each 64 bytes.

## Figures

These are processor seconds, measured on an overloaded AMD EPYC in three alternate turns, with 4 workers. The new build had both changes, which touch different cases, but its walk still visited every field.

| case of `benches/tables.py` | 0.10.0 | new |
| --- | --- | --- |
| `few-parquet`, 1 GB | 4.99, 5.54, 5.48 | 4.03, 4.46, 4.28 |
| `matching-parquet`, 1 GB | 3.73, 3.67, 3.51 | 3.37, 3.34, 3.28 |
| `orders-csv-to-parquet`, 0.5 GB | 14.4, 13.8, 12.6 | 12.5, 11.7, 11.0 |

**The goals were missed.** They were the best peer's time for filters, and 0.7 of it for CSV. These are the median seconds of three turns, with processor seconds in brackets, of the same build on the same overloaded machine. No quiet one was free, so only the ratios mean much.

    benches/tables.py few-parquet matching-parquet orders-csv-to-parquet --gigabytes 0.5 --cores 8 --memory-gb 8 --engines skysort duckdb polars

| case | skysort | DuckDB 2.0.1 | Polars 2.2.0 | times the best peer's |
| --- | --- | --- | --- | --- |
| `few-parquet` | 1.33 (1.5) | 1.07 (1.2) | 0.88 (1.1) | 1.5 |
| `matching-parquet` | 1.54 (1.5) | 1.17 (1.4) | 0.61 (0.9) | 2.5 |
| `orders-csv-to-parquet` | 7.87 (12.6) | 8.06 (10.1) | 7.62 (14.1) | 1.0 |

Of 300 new seeds of `python -m benches.feeds` from 30000, none differed from 0.10.0. The model calls seed 30156 wrong in both builds: MySQL's `\N` is a null among zip codes that happen to be integers, which is the stated rule, and the model expects text.

## What stands in the way

These are shares of the processor's samples, by `perf` on a loaded AMD EPYC, after the changes.

| job | largest shares |
| --- | --- |
| `few-parquet` | zstd 34%, which every engine pays; the kernel 25%, mostly for fresh pages in nine new processes; skipping values 8%; the condition 5% |
| `orders-csv-to-parquet` | tokens 14%, the kernel 14%, scanning and keys 10%, copies 6%, making datums 6%, zstd 6% |
| gzip JSON of clicks to Parquet, which these changes do not touch | the kernel 15%, tokens 14%, zstd 8%, inflating 6%, copies 6%, keys of numbers 6%, making datums 4% |

So the goal of $4 for 10 TB of gzip JSON, from $5.53, was not reached. It needs 28% less work, and typing is at most half of that: the tokens also check the grammar.
One large gzip file still goes to one worker, and a small local job still takes two passes.

## Wrong guesses

- A pool of buffers seemed the cure for the kernel's share. With glibc told never to give memory back, faults fell only from 138,000 to 82,000, and processor time by about 6% (one run each). Most pages are touched once, by a new worker.
- The benchmark's clicks did not show the cost of typing at all, since they have only integers, times and strings. The `orders` rows were added for that.
