# A table's key of floats refused a week in long digits

- **Found by:** an independent tester (a model), before any release had it.
- **How it showed:** CSV written with `%.18e` was refused as a decimal by a table whose key is a `float`.
- **Cause:** Such a key was no longer guessed to be of doubles, so its digits were kept exactly.
- **Fix:** It is guessed as any other key is.
- **Test:** `test_a_key_of_floats_takes_a_week_in_long_digits`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
