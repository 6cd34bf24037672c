# `sort` read the files of a table that had no commit yet

- **Found by:** an independent tester (a model).
- **How it showed:** After a stopped first `append` and its `--restart`, a `sort` of the table gave each row twice.
- **Cause:** A table was known only by its metadata, so each sort in it passed for an earlier result.
- **Fix:** `_skysort/`, which is written first, shows a table too. That covers a table anywhere below INPUT.
- **Test:** `test_the_files_of_a_table_that_has_no_commit_yet_are_not_input`, in `tests/interop/test_unfinished_input.py`.
- **Cost:** None.
- **Limits:** An INPUT inside such a table, such as its `data/`, is still read. To notice would take one more listing above every INPUT.
