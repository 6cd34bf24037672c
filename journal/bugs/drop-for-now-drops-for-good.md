# "Pass `--drop` until it has a value" dropped a column for good

- **Found by:** an independent tester (a model).
- **How it showed:** A table's first week had only `"tags": []`. After the advised `--drop tags`, no later week added the column.
- **Cause:** The first run's drops are stored.
- **Fix:** The advice is `--drop tags --keep tags`. A column that a run both drops and keeps is neither stored as a drop nor withheld from later runs.
- **Test:** `test_a_column_that_is_dropped_for_want_of_a_value_is_added_once_it_has_one`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
