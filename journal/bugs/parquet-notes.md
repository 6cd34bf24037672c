# Parquet's notes were dropped, or put on other files' rows

Found by independent testers (models), who read results with Spark, pyarrow, pandas, fastparquet, Polars, DuckDB and DataFusion.
Each case ended with exit 0, and `verify --input` agreed, since it reads no notes.

| how it showed | cause | fix |
| --- | --- | --- |
| Spark read `1500-06-01` as `1500-06-11` | Spark's notes were dropped where files differed, though they name the calendar | Each file's calendar is worked out by Spark's rule, and the result states it. Two calendars are refused. So is a folder's date before 1900 beside a legacy file. |
| Polars read strings as null beside its `Enum`; a fixed-size list could not be read; INT96 lost its microseconds; 202601 became a month | Only files that stored a column exactly like the union had a vote | Every file with the column votes, at every depth |
| Periods became integers; 5 s became 5 ms in a struct | Only durations were guarded, and by position | Extension types and units must agree, by path |
| Structs with a duration were refused, and their zones became UTC | A column's note was kept or dropped whole | Notes are united field by field |
| Polars panicked on a nested `Enum` | Its index was widened to `Int32` | An `Enum` keeps its index, and other categories its sign |
| Spark read an interval as 14 once a column was added | Its schema note was dropped | The note is written again, for the result's columns |
| An index named `0` was lost | Only names that are strings were seen | Any named range is refused |
| pandas rounded ids | Python's bare `NaN` made the note unreadable, and it was dropped | `NaN` and `Infinity` are read. A note that still cannot be is refused. |
| fastparquet failed or rounded; labels changed | Entries were missing or untrue | Each column has an entry, nullable where nulls may have been added |
| An INT96 file let times with and without a zone be merged | The running union forgot the zone | Each file is compared with the first that states one |
| Two columns had one field id | Each kept its file's | An id is kept only if it names one field in all files |
| A duration 70 structs deep became an integer | Arrow's reader of the note stops at 64 | The limit follows that of the columns |

The tests are in `crates/tables/tests/parquet/notes.rs`, and all failed before. Results of 41 kinds of column were also compared
between the two builds, in five readers. Spark itself was not run after the fix: its rule was read in `DataSourceUtils.scala`.

A wrong turn: the refusals cannot be part of the union of columns, because `verify` rebuilds that from the manifests of earlier
releases, which took such files. They are made only when a job adds up its files.

Cost, reasoned: files of two calendars are refused even if all their dates are recent, because the decision is made from footers.
An integer column that some file lacks, or that comes from a folder, is now `Int64` in pandas, where it was `float64` or `int64`.
