# A first week with no rows left was neither taken nor reported

- **Found by:** an independent tester (a model).
- **How it showed:** Rows that `--where` had dropped came in with a later run. If all were bad, `append` said that the input had no rows, and nothing
  of `_rejected/`.
- **Cause:** No rows tell no types, so nothing was committed.
- **Fix:** The table is created with no columns and an empty snapshot. Files that `--where` leaves new are now named too.
- **Also:** A tester showed that this first forgot `--partition-by`. The list of taken files now keeps it until there are columns. DuckDB cannot open a
  table before then.
- **Test:** `test_a_first_week_with_no_rows_left_is_taken_and_reported` and the next, in `tests/interop/test_iceberg_batches.py`.
- **Cost:** None.
