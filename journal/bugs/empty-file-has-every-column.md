# An empty file hid a misspelt name

- **Found by:** an independent tester (a model).
- **How it showed:** With one empty gzip file among the CSV, `--drop emial` exited 0.
- **Cause:** A blank file fits the table's header, which has the names that are still sought.
- **Fix:** Only a file with rows shows a column.
- **Test:** `test_an_empty_file_has_no_misspelt_column`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
