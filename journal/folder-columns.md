# Columns from folder names

## The problem

The README's first command sorted `dt=2026-12-21/…` and wrote rows without `dt`. It printed a notice and exited with 0, and
`verify --input` agreed, since it read the input in the same way.

## What other readers do

Measured on local files with DuckDB 2.0.1, pyarrow 27 and Polars 2.2. Spark was not run.

| folder | DuckDB | pyarrow | Polars | chosen |
| --- | --- | --- | --- | --- |
| `k=a%20b`, `k=a+b`, `k=100%` | `a b`, `a+b`, `100%` | the same | the same | the same |
| `k%20x=1` | the name stays escaped | `k x` | stays escaped | `k x`, which is what the writer had |
| `k=NULL`, `k=` | `NULL`, empty | the same | the same | the same |
| `k=a=b` | no column | `a=b` | no column | `a=b`, which loses nothing |
| `k=%FF` | error | error | no column | error |
| `k=01`, `k=02` | strings | integers | integers | strings, as for any text |

We had expected DuckDB to read `k=NULL` as a null. This version does not, and writes Hive's name for one.

## Where the values are added

| option | why not, or why |
| --- | --- |
| In the last pass, from a file number in each row | Rows are smaller, but keys need the value in the first pass anyway, and every merger needs the list of files. Reasoned, not built. |
| Scan, append, and scan the completed text again | No hook in the scanners, but twice the scanning, and faults lose their lines. Reasoned, not built. |
| Append to each record as the scanner finds it | Built. It costs one copy of the record. Keys, types, checksums and `verify` then see ordinary columns. |

Parquet rows are a cell for each leaf, so a folder is one constant cell more. Its type and bytes come from converting the values as a
file of CSV with one field, so there is no second inference.

## Last week's result

A result has the column and this week's files do not, so files of one table differ in width. Accepting either width in each row
would be simplest, but a row with a stray comma would then pass, with its last field as the date. So each file has one width, which
its header gives. A worker that starts inside a file reads that file's start first.

Types must agree between weeks too. `month=09` is a string and `month=10` alone would be an integer, so a sampled file that has the
column decides. At first that held only for strings, which would have refused January's `01` beside December's 12.

## Several INPUTs

Counting only folders below each INPUT would lose `dt` from `sort raw/dt=*/ out/`, which a shell expands to one INPUT a day. Counting
the whole path, as DuckDB does, would add a column for `/data/env=prod/`. Paths are already relative to the folder that all INPUTs
share, and that is the rule.
