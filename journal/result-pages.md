# The result's pages, short rows and wide ones

**Problem.** Encoding Parquet takes about 250 ns a click, of which zstd has 40%. Settings of zstd were expected to save 5 to 9% of a sort.

| change | outcome |
| --- | --- |
| a brief search in every page: matches of 7 bytes or more, and a table of 256 | clicks 7% smaller, but nested events 10% larger, since their doubles repeat from far back |
| **a trial of both searches on 64 kB of every 32nd page** | as small as the better of the two, or smaller, to within 0.2% |
| **bounds from a page's distinct values**, and runs of levels found 16 at a time | not timed apart |
| a hash table of our own ("Try a hash table of its own for a result's dictionaries") | all four together took 0 to 15% off encoding, and the table's share of the profile did not fall, so it was taken out |

In numbers and random ids zstd finds only short matches, which cost more bits than the bytes that they stand for. So the gain is in size,
and not in time. Local sorts of 0.5 GB as CSV, from Parquet, in turn under a load of about 150:

| | MB, 2133117a | MB now | CPU seconds, 2133117a | now |
| --- | --- | --- | --- | --- |
| clicks | 94.1 | 86.7 | 3.9, 4.9, 4.8 | 4.6, 4.3, 4.1 |
| two integers | 102.0 | 95.0 | 10.2, 9.8, 9.0 | 11.3, 10.0, 9.4 |
| 55 columns | 98.4 | 95.5 | 4.1, 3.6, 4.1 | 4.4, 3.6, 4.3 |

## Reasoned, not built

**Short rows.** A row of two integers takes 67 ns to decode, 35 to sort, 34 in each of two merges, 10 for each of two checksums and 77 to encode. The
kernel adds a quarter. Integer keys and a radix sort could take at most 100 of those 340 ns, and twice DuckDB's speed needs about 120 in all.
That takes batches that stay in columns from the decoder to the encoder.

**Fresh memory.** Clearing pages is 6 to 14% of these sorts, and all of the kernel 20 to 39%.

**700 columns.** It is the reader that does not fit: it holds a page and a dictionary of every column, which pyarrow makes 1 MiB each, in a quarter of
the worker's memory. A column could decode its share of rows and let go of both. It would then fetch and expand them again about five times in
each row group. Giving the decoder more of the worker, when a footer shows the need, costs less.
