# What stays open about columns, and why

Figures are measured unless they say otherwise. The verdicts are model-labelled.

## `NA` among numbers

R writes a null as `NA`, so a column of `7` and `NA` has the same bytes whether that is a null or a code. If it is the column's only spelling of a null, no two values become one.
With a second spelling, such as an empty field, they do.

**Tried in vain:** to store a column as strings if it has two spellings, as DuckDB and Polars would. It was built for CSV's columns that are no key and have no declared type, one split at a time.
It mended the expected failure. But 1 of 40 random feeds, whose nulls come in five spellings, then differed from DuckDB's answer. So did 9 tests of documented answers, 6 of them of weekly merges.
A sheet with both `N/A` and blanks is far more usual than a code among numbers, and would lose its type in silence, so it was undone.

| other rule | why it was not built (reasoned) |
| --- | --- |
| refuse two spellings | It stops the same ordinary files, after their first pass. |
| keep `"NA"` if it has quotes, as in JSON | Writers that quote all text put their nulls in quotes too. |

## The laws' exemptions

Each was taken out in turn, to see what it hid.

| exemption | without it | verdict |
| --- | --- | --- |
| every case with `3.10` among fractions | [A merge took it for `3.1`.](bugs/merge-takes-a-version-for-another.md) | It hid a bug, and is gone. |
| `3.10` in a tie with `3.1`, and `NA` beside both | 2 of 10,000 cases differ: the key is a number in CSV, and a string once it is converted. | Only those rows are exempt now, and `3.10` not under `--unique`. |
| CSV's `""`, a null beside it under `--unique`, and `NA` beside `007` | 52 of 6,000 cases differ, and each has `""` or is one of those two. | `""` is a null as a key of text, as it is to DuckDB, and a string once it is converted. The manual says both. |

The laws on conversions then held on seeds 200000 to 220000.

## Errors that name their cause

| input | skysort | peers | verdict |
| --- | --- | --- | --- |
| a new column in one of 2,100 files (K80) | stops, and `--select` keeps it | DuckDB drops the column in silence | no bug |
| `01234` in a partition after 900,000 plain numbers (K80) | stops, and names `:text` | DuckDB makes it 1234 | no bug |
| 25,000 partitions of one row (K83) | stops | pyarrow stops at 1,024 | no bug |
| a partition's value of 300 bytes (K83) | stops | DuckDB too | no bug |
| a row of 3 MiB (K84) | stops | DuckDB and pyarrow too, by default | no bug |

## Not built (reasoned)

- **A bad row's `line` far into a file (K41).** Only a reader of all that precedes can count it, and `offset` locates the row exactly.
- **CSV of lines such as `,,"` (K60).** A bound on the search for a record's start would fail sooner, but would also refuse smaller such files, which sort today.

A row whose own value passes `--where` in a folder that fails it (K22) [was tried in vain later](bugs/own-value-in-a-skipped-folder.md).
