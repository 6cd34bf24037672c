# Judging tables from outside

**Problem.** The codecs and the shuffle each had tests of their own. Nothing yet showed that the whole command gives what another
program would expect, or how it compares with the engines that an analyst already has. The current figures are in
`docs/internals/table-performance.md`.

## What each kind of test found

| test | found |
| --- | --- |
| whole jobs against a plain stable sort | No wrong result in 92 seeded cases. A misspelt `--by` showed line 9 of a CSV as its header, because a quoted field there split well on another separator. |
| DuckDB and pyarrow as readers | The Parquet library marked floats with an order that pyarrow does not know, so pyarrow saw no bounds for them. Tests with the same library could not have seen it. |
| nine awkward inputs at 0.5 GB | Nothing. |
| the same at 10 GB | A large row group was read again one small request at a time: 233 s for the first pass over 1 MiB records. `verify --input` then failed, because a scan keeps no record, and its one slow cell was taken for a dead worker. Both are fixed. The first guess, that each split walked the row group from its start, was wrong. |
| a profile beside chDB | gzip took as much processor time as chDB's. zlib-rs had been built without its detection of SIMD, which `crc32_braid` in the profile gave away. |

With SIMD on, zlib-rs at level 2 took 4.5 CPU seconds a GB to compress sorted clicks and 1.27 to inflate. sirocco at level 1 took 3.0 and 0.45, for
files 0.6% smaller. After that change and the kernels' tuning, gzip clicks went from 1.0 times chDB's processor time to 0.57.

The first test of splits whose ends cross passed with the guard removed: its padding made both ends agree. The padding now lies in a name,
and the test fails without the guard.

## What is still slow

The aim was twice the fastest engine on text and 1.5 times on Parquet. With less memory than data, CSV and Parquet reach it and gzip
is at 1.9. With ample memory, only long keys and wide CSV clearly do.

- **Narrow rows** cost about 350 ns each, over 18 bytes. An earlier profile (`c19afad`) had copying and checksumming rows at 22 to 26%, the merge
  at 8 to 13% and the kernel at 19 to 28%. No one function is the gap. A row carries a 6-byte header and its key beside a payload that
  holds the key's columns again, so it about doubles.
- **Wide Parquet** goes from columns to rows and back, which DataFusion never does. The two take the same processor time.
- **Small inputs** pay for processes and two passes. A table cannot be sorted in one.

A sort in memory for local data that fits would remove one copy through the kernel. It was not tried: it would be a second path
beside the one shuffle, with no use on functions.

## Comparing fairly

- Wall time on a busy machine ranked the engines at random: one case gave 0.68 times chDB's speed with 0.62 of its processor time.
  Processor time was used to find gaps, and wall time only on an idle machine.
- DuckDB and DataFusion write gzip slowly, which flatters skysort nine times or more. `gzip-in` leaves that out, and chDB is the
  engine to beat.
- With a hard limit of half the data's size, chDB failed while merging, whether it spilled at a half or a third of the limit. So it has none. DataFusion
  failed on CSV with its greedy pool and passed with the fair one. On Parquet it failed with both.

## `cat` of Parquet

Joined Parquet files are not a file, so `cat` writes JSON Lines, through Arrow. Arrow's defaults changed values silently: NaN became null, and an
INT96 of the year 9999 became 1816, as nanoseconds overflowed. Reading INT96 as microseconds would lose digits instead. So the reader is told
that such a column is 12 plain bytes, which are stored alike, and those are printed exactly.

A table's files are checked by their CRC-32 before they are written. That needs no decoding, and also covers headers and statistics, which a
checksum of rows does not.
