# Replaced files were sorted if they were named as INPUTs

- **Found by:** a developer (a model), as limits of the fixes for [Databricks](databricks-replaced-files.md) and [Hive](hive-behind-links.md).
- **How it showed** (measured, on folders made by hand): `t/*.csv` took a file that Databricks had replaced, and `t/base_0000005/` was sorted though `base_0000007/` had replaced it.
- **Cause:** The signs lie beside such an INPUT, and only what is under one was listed.
- **Fix:** The folder of a named file, or of a link's target, is listed for Databricks's markers. A folder of Hive's transactions is refused if one with a later id lies beside it.
- **Tests:** `files_that_databricks_has_replaced_or_not_committed_are_refused` and `one_folder_of_hives_transactions_is_refused_if_later_ones_follow` in `crates/cli/tests/jobs/lake_tables.rs`.
- **Cost** (reasoned): One listing for each such folder of a table. If that is denied, the file is sorted.
