# `append` lost, doubled or changed some of a week

- **Found by:** an independent tester and the checker (both by models), before any release had `append`. Each command exited 0.
- **Tests:** the later half of `tests/interop/test_iceberg_append.py`, and `test_partitions.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| DuckDB's dates made a column of `int`, and no engine could read the table. Its lists and maps were refused. | It writes only Parquet's older annotations, which were copied. All tests had used pyarrow. | A new field is built from what it means. |
| Files were taken with none of their rows. | `--where` ruled them out by a folder in INPUT's own path, or by an empty one, and only the decoder knew of those. | The batch is narrowed by the same readings. |
| Rows were doubled once a link was gone, or by a race through one. | A file was known by the path that was given. | Its real path is taken too. |
| Parquet's double 0.1 became the float 0.1. | A rule for text: the two print alike. | Refused for Parquet. |
| `URL` joined `url`, though an earlier week or result had it as `URL_3`. | Names match in any case. | Refused. |
| JSON's `"NA"` failed `IS NOT NULL` in a column of strings. | Only CSV was given the table's type. | JSON is too. |
| A file claimed an order that it lacked. | A column of JSON is sorted without its quotes, and stored with them. | No order is claimed. |
| `LIKE` skipped a result's partition that had matching rows. | Its folder spells a time in another way. | Such a folder does not prune under a pattern. |
| A beaten sort left its intermediates and its ticket. | It was too late to cancel, and its folder was deleted anyway. | `discard` deletes those first. |
