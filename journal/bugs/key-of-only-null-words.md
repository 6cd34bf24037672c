# A key that had only `NA` was null

- **Found by:** an independent tester (a model).
- **How it showed:** `--unique` dropped the region `NA` for a null, and `--partition-by` put it in the folder of nulls.
- **Cause:** A key with no other value was guessed to be a number.
- **Fix:** It is text if the sample is the whole input. Otherwise numbers may follow, so the job stops after the first pass if none has, and the words
  were confused with anything.
- **Test:** `test_a_key_of_only_words_for_null_is_text`, `test_such_words_are_not_left_as_nulls_if_no_number_follows_the_sample`, in
  `tests/interop/test_columns_values.py`.
- **Cost:** A large feed of that kind needs `:text`. The first try made later merges with numbers sort as text, which an existing test caught.
