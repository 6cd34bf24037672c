# `--unique` dropped `c=/` for the null partition

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Beside integers, in JSON and Parquet, with exit 0.
- **Cause:** Both are null there.
- **Fix:** The plan refuses `--unique` by such a column if other files may give nulls.
- **Test:** `an_empty_folder_value_is_not_dropped_for_the_null_partition`.
- **Cost** (reasoned): Such a folder must be renamed.
