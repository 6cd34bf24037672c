# `--max-bad-rows 1%` counted the history

- **Found by:** An independent tester (a model), as a lead.
- **How it showed:** A merged week of which 3 rows in 4 were bad passed under 1%, beside 5,000 old rows.
- **Cause:** The share was of all the rows, and an earlier result has no bad ones.
- **Fix:** It is of the rows in the new files, if there are any. The manifest has their number, so a later command with a lower limit judges alike.
- **Test:** `test_a_share_of_bad_rows_is_of_the_new_files` in `tests/interop/test_needed_columns.py`.
- **Cost:** A merge that passed only because of its history now stops, and goes on under a higher limit.
