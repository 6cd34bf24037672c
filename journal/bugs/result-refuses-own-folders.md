# A partitioned result was refused for its own folders

- **Found by:** an independent tester (a model).
- **How it showed:** `p=True/` became `p=true/`, which clashed with the note of `True`.
- **Cause:** A result's own spelling counted as a new one.
- **Fix:** It does not, where the result has notes of that column.
- **Test:** `test_a_result_that_has_respelt_its_folders_is_an_input`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
