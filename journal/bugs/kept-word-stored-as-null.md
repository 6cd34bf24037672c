# A result had rows that failed its own condition

- **Found by:** an independent tester (a model).
- **How it showed:** `region <> 'EU'` kept the word `NA`, and stored a null. `a < b` stored the integers 10 and 9.
- **Cause:** The filter compared text, and the conversion learnt its types from the kept rows alone.
- **Fix:** A column stays text if a row was kept for being that. Storing every compared column as it was bound was rejected, since `n <> 'total'` is
  the usual way to get a column of numbers.
- **Test:** `test_a_value_that_is_kept_as_text_is_stored_as_text`, in `tests/interop/test_columns_where.py`.
- **Cost:** None.
