# `--where` hid a key's type from its guess

- **Found by:** an independent tester (a model).
- **How it showed:** A key that was null in the kept rows of the sample was taken for a number, so its later timestamps were bad rows.
- **Cause:** The other rows were asked only if none was kept.
- **Fix:** They are asked for each key that has no value.
- **Test:** `test_filtered_rows_show_the_type_of_a_key`, in `tests/interop/test_columns_where.py`.
- **Cost:** None.
