# Parquet: the form of a row, and how much of the library to use

**Problem.** A Parquet row must travel as bytes, keep every logical type, and be decoded and encoded in 16 MiB. It must also be quick.
The plan assumed that other engines take 19 CPU seconds for a GB of CSV-equivalent. On the benchmark's own data DuckDB took 7.5 for
clicks, 10.8 for two integers, and 5.9 for 55 columns (one run each), so the codec mattered more than expected.

## The row

| option | verdict |
| --- | --- |
| Arrow arrays, and a cell format for each Arrow type | not built: INT96 becomes 64 bits of nanoseconds, which cannot hold the year 9999; a type that Arrow lacks is lost; every nested type needs code; and a batch is counted in rows, whatever their size |
| `arrow-row` | not built: the same, and it pads strings so that they compare, which a payload does not need |
| **a cell for each leaf, with Parquet's own levels** | eight physical types and no logical ones; the result's schema is the input's |

Small numbers drop their high zero bytes, and a null's level shares a byte with a value's size. A click of 115 bytes as CSV is 115 bytes
with its key and header. A file that lacks a struct's field needs nulls at the right depth, as many as there are structs: they are made
from the levels of a neighbouring leaf.

A row names its schema by a CRC, since no worker knows what the others have seen. A profile is the distinct schemas, each stored as a
Parquet file with no rows, so that no copy of the format's types had to be written. Two schemas with one CRC are detected and refused.

## The library's column reader and writer, or direct code

The direct code was written first, on a guess. The library's versions were then built behind the same interface, one at a time. In all
three the library reads and writes footers and page headers and decompresses pages, and it decodes the delta and split encodings.

CPU seconds for a whole local sort of 1 GB of CSV-equivalent from DuckDB, on 6 workers. Each is the median of five runs in turn, with the
least and the most, under a load of 60 to 110. The rest of the sort was untuned then.

| | clicks | two integers | 55 columns |
| --- | --- | --- | --- |
| **direct** (f52a1ec) | **7.4** (7.2 to 8.0) | **17.0** (16.7 to 18.5) | **6.0** (5.5 to 6.7) |
| library's column reader (15362bc) | 8.0 (7.1 to 8.8) | 17.2 (17.1 to 18.2) | 6.7 (6.3 to 6.9) |
| library's column writer (ca523c7) | 10.7 (9.6 to 10.9) | 19.4 (19.2 to 19.8) | 11.0 (10.8 to 13.0) |
| result in MB, direct and library's writer | 183, 226 | 194, 286 | 205, 235 |

Peak MB on the heap, of the 16.8 allowed, from `tests/parquet/memory.rs`. zstd's own allocations are not counted, which favours the
library's writer: it has a compressor for each column, and the direct one has one in all.

| input | decode, direct | library | encode, direct | library |
| --- | --- | --- | --- | --- |
| 200 columns | 10.9 | 11.9 | 12.9 | 40.5 |
| ten dictionaries of 25,000 strings | 9.2 | refused | 11.7 | 19.5 |
| small rows, then rows of 1 MiB | 7.4 | 8.5 | 11.7 | 18.1 |
| lists of 50,000 numbers | 1.0 | 39.4 | 4.0 | 39.8 |
| refusing a list of 4 million | 12.6 | 61.0 | | |

**The writer stays direct**, for both time and memory. The library's files are also larger: it keeps a dictionary until that reaches its
limit, even if no value repeats. The direct writer gives up after 2,048 values that nearly all differ. `ArrowWriter` is no better: given
finished arrays it took 217 ns a click, where the direct writer takes 162 from rows, and 2,881 against 1,373 for 55 columns.

**The reader was close.** The library's costs only 2 to 12% of a sort, which would not justify 300 lines. It lost on memory: it decodes
whole records, at up to 36 bytes an entry, and a page's stored size says nothing of how many entries a record has. A smaller batch
would mend the long lists, but not the single endless one.

## Tuning

- Dictionaries first had equal shares of memory. With 55 columns, some just missed theirs, and a row took 216 bytes in the result. With
  a shared reserve it takes 180.
- Encoding all of a batch's keys, then all its payloads, took decoding from 132 to 117 ns a click, together with a branch-free read of
  numbers. The machine's noise is nearly as large.
- Fresh buffers for pages cause most of a sort's small page faults. Keeping them, by raising glibc's thresholds, saved 3% on clicks and
  1% on 55 columns, within the noise. No pool was built.
- zstd is now the largest part of encoding. The delta encodings should shrink its work, but were not built: some older engines cannot read them.

## Row groups larger than memory

A row needs a page of every column, and the download that the store's checksum covers gives them one column after another. So a large
row group is streamed once for the CRCs of its blocks, and read again by column against those. At first each column made equal requests,
one at a time. Now requests follow each column's share of the bytes, and up to 16 are under way. On the stand-in's 32 workers of 128 MiB,
with kills, 0.46 GB in one row group went from 27.9 to 20.5 s, and 0.5 GB of 1 MiB rows from 11.7 to 9.1 s (one run each).

One worker still reads the whole row group, twice. Dividing it by rows was not built: without a page index, finding a row means walking
every page header, and no split's bytes would be one checked range. Nor are pages streamed. A dictionary needs random access, and a
Snappy page is one block.

## What other readers showed

- The library marks floats with the newer IEEE 754 column order, and pyarrow then shows no statistics. Writing the old `min` and `max`
  fields as well did not help. The footer's orders are now rewritten as it leaves.
- DuckDB's second version of encodings stores 32-bit deltas in 33 bits. The parquet crate and pyarrow both refuse such a file. Decoding
  it as 64 bits and keeping the low half reads it, and every other.
- Keeping Arrow's note unchanged was wrong for categories. Two files of 100 values each overflowed an 8-bit index, and made the result
  unreadable. An ordered category came back in the order of first appearance. Rows and checksums were right in both cases.

## Fuzzing

The library panics on some damaged pages, so calls to it are guarded. After 2.5 million runs the fuzzer found what a guard cannot catch:
in delta-encoded strings the library allocates for a count that it has not checked, and the failure ends the process. Those counts are
now checked first.
