# A blank line hid rows that guessed quotes joined

- **Found by:** an independent tester (a model).
- **How it showed** (measured): 2 rows of 4.
- **Cause:** The watch wanted separators in blank lines too.
- **Fix:** It skips them.
- **Test:** `a_blank_line_does_not_hide_rows_that_quotes_would_join`.
- **Cost** (reasoned): A few more files need `--quote`.
