# `--skip-lines` left out a whole file

- **Found by:** an independent tester (a model).
- **How it showed:** A short file without the title was in no count.
- **Cause:** Nothing looked at the skipped lines.
- **Fix:** A file that is skipped whole is refused if it has fewer lines than that, or the header among them.
- **Test:** `test_a_file_that_lacks_the_title_is_not_skipped_whole`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
