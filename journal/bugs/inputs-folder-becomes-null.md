# `append raw/dt=X/` stored null for `dt`

- **Found by:** an independent tester (a model).
- **How it showed:** In a table that had the column from a result, or from an earlier release. No release had this.
- **Cause:** A folder at or above INPUT gave a column only if the table remembered that such a folder had before.
- **Fix:** It does unless the table remembers only having passed over such folders, which is what the first rule was for.
- **Test:** `test_the_inputs_own_folder_gives_a_column_that_the_table_has_from_elsewhere` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** None.
