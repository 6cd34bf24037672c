# Choosing a column's encoding

A column kept its dictionary until that overflowed. A sorted key never overflows one, yet each entry is used only once or in one run, so the dictionary is all cost.

## Options

One file of 2.2 million sorted clicks was written again by pyarrow with each encoding and zstd at level 1, and by DuckDB and Polars with their defaults and zstd. Measured, in kB:

| column | skysort before | DuckDB | Polars | plain | deltas | split bytes, or prefixes |
| --- | --- | --- | --- | --- | --- | --- |
| `user_id`, the key | 2,804 | 1,722 | 3,009 | 1,587 | 1,474 | 1,855 |
| `ts`, the second key | 13,188 | 11,604 | 11,615 | 13,531 | 9,941 | 10,056 |
| `duration_ms`, random | 6,302 | 7,043 | 7,044 | 7,543 | 5,691 | 5,944 |
| `event`, five words | 739 | 736 | 730 | 2,490 | 2,985 | 3,983 |
| `url` | 4,076 | 4,256 | 4,420 | 4,013 | 4,101 | 3,355 |

I expected deltas to pay only for sorted keys. They pay for random integers too, since they drop the high bits that zstd handles badly. So no rule by type or by key would do, and the writer tries.
The first page of every eighth row group is compressed plain, as deltas and by dictionary. A dictionary is charged for the entries that later pages will add, at the rate of that page's last quarter.

Prefixes of strings would save another 2% of this file, and were not built.

## Who reads deltas

`tests/interop/test_written_encodings.py` has pyarrow, DuckDB and Polars read them, at both ends of each type's range. `tests/spark/test_parquet.py` has Spark 3.5 do so. Athena was not tried.
Its engine, Trino, has read 64-bit deltas since its pull request 334 of 2019. Iceberg's own vectorized reader for Spark refused them until its pull request 13391, so a table's files have none. They only lose the dictionaries that do not pay.

## Figures

`benches/tables.py --cores 8`, Parquet to Parquet, both builds in turn three times on idle cores (measured). "After" has the checksums of pages too.

| rows | MB before | after | DuckDB | seconds before | after | processor seconds before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `clicks`, 1 GB | 168 | 147 | 175 | 1.67–1.74 | 1.54–1.63 | 11.0–11.7 | 10.1–10.4 |
| `wide`, 1 GB | 191 | 184 | 189 | 1.43–1.52 | 1.43–1.58 | 9.0–9.8 | 9.3–9.9 |
| `narrow`, 0.5 GB | 95 | 66 | | 2.08–2.29 | 1.85–2.01 | 14.6–15.4 | 12.6–13.4 |

At 1 GB, `narrow` takes 123 MB, and DuckDB's 161. Deltas leave zstd less to do, which pays for the trials, except in `wide`. That is mostly random hexadecimal strings, which no encoding shrinks.
