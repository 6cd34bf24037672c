# `append` ruled files out otherwise than its job

- **Found by:** an independent tester (a model).
- **How it showed:** A file that its sixth folder ruled out was taken with no rows. Under `raw/country=all/`, rows with a `country` of their own were
  never appended.
- **Cause:** The forecast had its own reading of a folder's value, and the limit of five folders that only unknown types need.
- **Fix:** It uses the job's filter. A folder that rows need not agree with counts only if no sampled file has the column.
- **Test:** `test_a_file_that_its_sixth_folder_rules_out_stays_new`, `test_a_folder_above_the_input_rules_out_no_row_that_has_its_own_value`, in
  `tests/interop/test_columns_where.py`.
- **Cost:** None.
