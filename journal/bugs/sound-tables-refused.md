# Sound tables were refused, or refused with a false cause

- **Found by:** independent testers (models), in part from public reports about other engines.
- **Tests:** `tests/interop/test_iceberg_other_writers.py` and `test_iceberg_column_changes.py`. They run each way on, and compare the rows.
- **Cost:** none.

| how it showed | cause | fix |
| --- | --- | --- |
| `delete` of whole days was refused beside a level of `bucket`. | A job was planned though no file was to be read. | None is planned then. |
| `cat` refused files in two buckets. | It opened one folder for all files. | Each file is opened in its own. |
| One snapshot with no `operation` made the table "damaged". | The library parses strictly. | It is read as an overwrite. |
| A column with a default made the table "damaged". | Defaults belong to format 3. | Still refused, since a rewrite would store nulls. The error names the column, and says to copy it. |
| A file that is listed twice was "named twice, by two INPUTs". | The message was that of a sort. | Still refused. The error names the table, and says to overwrite it. |
| A nested number could not take `9.99`, and the advised `compact --type` was refused. | Only top-level columns can change their type. | Still refused. Both errors say so, and name a new table as the way on. |
| A partition of numbers met `5A`, and the advised option gave the same error. | A table's partitions replace the given ones. | The error says that a partition keeps its type, and names a new table as the way on. |
| An export of a column of JSON was refused, and the error offered only `--drop`. | The export has strings, which may or may not be JSON. | Still refused. The error says so, and to cast the column to JSON. |

**Still open:** `cat` prints a column of JSON as strings, so `append` of its output quotes each value again, with exit 0. A test is marked to fail.
