# `append --where` changed the type of a folder's column

- **Found by:** an independent tester (a model).
- **How it showed:** `p=NULL/` beside `p=7/` became a word once the second was ruled out.
- **Cause:** The job saw only the folders that were left.
- **Fix:** It is told the others' values, and those that the table has taken.
- **Test:** `test_folders_that_are_not_in_the_batch_still_show_that_null_is_no_word`, in `tests/interop/test_columns_where.py`.
- **Cost:** None.
