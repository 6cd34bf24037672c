# A file that cannot be read counts as lacking a folder's column

- **Found by:** an independent tester (a model), in the fix for [own values](../own-values-and-folders.md).
- **How it showed:** A row with its own `dt` of 2 under `dt=1/` was lost under `--where dt=2`, with exit 0, if its file was UTF-16 or bzip2, or had its header below 64 lines of which some were blank.
- **Cause:** The look at a file's start took a failure for "no such column". It also counted blank lines, which the search for a header does not.
- **Fix:** Such a file is read, and so refused by name. Both searches count the same lines. Only Parquet that is cut off, and a compressed stream that is damaged from its start, stay unread, since no reader can get their rows.
- **Test:** `test_a_file_that_cannot_be_read_may_have_the_column` and the one after it, in `tests/interop/test_own_values.py`.
- **Cost:** An old archive in a folder that is ruled out now needs `--exclude`.
