# CSV could not join a table's column of times of day

- **Found by:** an independent tester (a model).
- **How it showed:** `09:30:00` was a string, which the table's `time` "cannot hold". DuckDB reads it.
- **Cause:** Text had no way to that type.
- **Fix:** Strings are read as times where the table has those. One with a zone or with digits beyond microseconds is a bad row.
- **Test:** `test_text_joins_a_tables_times_of_day`, in `tests/interop/test_given_types.py`.
- **Cost:** None. Such a column of text can be neither a key nor in `--where`, where it counts as a number.
