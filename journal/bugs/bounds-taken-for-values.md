# Statistics went through the filter as values

- **Found by:** an independent tester (a model).
- **How it showed:** A row group whose least string was `NA` was skipped as all null. A bound that was no number or date made a worker panic.
- **Cause:** Bounds were cells like those of rows, but had no names.
- **Fix:** A bound is compared only in the order in which it was taken, and otherwise says nothing.
- **Test:** `test_a_bound_that_is_a_word_for_null_skips_no_rows`, `test_a_bound_that_cannot_be_compared_says_nothing`, in
  `tests/interop/test_columns_where.py`.
- **Cost:** None.
