# `append` committed versions that Spark could not load

- **Found by:** an independent tester (a model).
- **How it showed:** Each of these exited 0: a new column with the name of a former partition, or `_deleted`; a column nested 45 deep, which skysort
  itself then called damaged; a partition of fixed bytes.
- **Cause:** The `iceberg` crate checks less than Iceberg's Java library does.
- **Fix:** `crates/lake/src/readable.rs` judges each version before it is offered. Two periods of one column, which were refused only after the sort,
  are refused before it.
- **Wrong guess:** That we wrote fixed bytes wrongly. Spark 3.5 with Iceberg 1.10 puts a length before them, against Avro's rules, so no manifest
  serves both it and pyiceberg. Such a partition is now never begun, but a table that has one in Avro's way goes on.
- **Limits:** Iceberg's own names are refused where a job gives out its columns' ids. The rest are still refused only after the sort.
- **Test:** `test_a_new_column_that_would_lock_readers_out_is_refused` and the next two, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** Such a column needs `--drop`, even if no Spark reads the table.
