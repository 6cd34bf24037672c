# `user.id` was refused in `--where`

- **Found by:** an independent tester (a model).
- **How it showed:** The manual's own example failed.
- **Cause:** SQL's parser takes `user` for a function.
- **Fix:** A word before a dot is a name.
- **Test:** `test_a_path_may_start_with_a_word_of_sql`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
