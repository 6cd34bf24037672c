# `append` changed a later week's folders

- **Found by:** an independent tester (a model).
- **How it showed:** `version=4.10` became the 4.1 that the table had, and `shop=12E3` became 12000. From the second week on, `env=prod/` above INPUT
  filled a column that only rows had given.
- **Cause:** Every folder with the name of a table's column was given that column's type. A table did not know which folders it had taken.
- **Fix:** The list of taken files remembers them as a manifest does. A second spelling or a code is refused unless it has a `--type`, and a folder
  above INPUT counts only if folders have given that column.
- **Limits:** The folders that an earlier release has appended are not known.
- **Test:** `test_a_later_folder_does_not_lose_its_spelling_in_a_table`, in `tests/interop/test_columns_values.py`. Also
  `test_a_folder_above_the_input_fills_no_column_that_only_rows_gave_the_table`.
- **Cost:** None.
