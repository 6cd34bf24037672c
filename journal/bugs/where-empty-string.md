# `--where` took an empty string for a null

- **Found by:** an independent tester (a model).
- **How it showed:** `city <> 'Oslo'` lost CSV's `""` and the folder `city=/`, which the result stores as empty strings.
- **Cause:** The filter read a value as a key is read.
- **Fix:** Among text it is the empty string, unless the column is a key.
- **Test:** `test_to_filter_while_converting_is_to_convert_and_then_filter`, `test_folders_are_compared_as_they_are_stored`, in
  `tests/interop/test_columns_where.py`.
- **Cost:** `IS NOT NULL` now keeps such rows. One test asserted the old answer, and now asserts the stored value.
