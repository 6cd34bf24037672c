# Folders' values were refused, changed or merged in Parquet

Found by three independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| `year=2026/` was refused beside an int32 `year`, and so beside a decimal or a boolean | Only five of the files' types were known | Integers take the files' own field if they fit it. Decimals and booleans are converted. |
| `12E3` became 12000 beside a double | The files' type was applied as if the user had given it, so any spelling fitted | A value must be one that would itself be taken for a number |
| `run=0/` and `run=-0/` became one key, and `--unique` dropped a row | They are different doubles, and so counted as distinct | They count as equal, so the column is text |

The tests are in `crates/tables/tests/parquet/folders.rs`. A value that does not fit is still refused, as a file of another type. So are
folders beside a time of day, a UUID or bytes. It costs nothing.
