# A key was sorted as one type and stored as another

- **Found by:** an independent tester (a model).
- **How it showed:** `True` beside a result's strings was sorted as `true`. A string beside a column of JSON was sorted without its quotes. Both
  committed out of order.
- **Cause:** Text took its keys' types from its own sample and its stored types from the other files, and nothing compared the two.
- **Fix:** A key takes the type that the Parquet or the table has. The last pass makes the key of every converted row again, and fails if it is not
  the one that the row was sorted by.
- **Test:** `test_a_key_of_true_and_false_beside_strings_is_sorted_as_it_is_written`,
  `test_a_key_that_would_be_stored_otherwise_than_it_was_sorted_does_not_commit`, in `tests/interop/test_columns_values.py`.
- **Cost:** See [one binding](../one-binding.md).
