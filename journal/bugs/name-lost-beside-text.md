# A name was sought in one kind of file only

- **Found by:** an independent tester (a model).
- **How it showed:** Beside CSV, a field of Parquet was null: `--by u.n` was unsorted, and `--drop u.email` left the emails. Under `--names` every row
  was malformed. A week that lacked a column of its table, or was one empty file, was refused.
- **Cause:** Text and Parquet each resolved names in their own sample, and neither asked the table. A key had to be a field of the CSV.
- **Fix:** A name is resolved among the text, the Parquet and the table. CSV may lack a key.
- **Test:** `test_a_field_of_parquet_is_found_beside_text_that_lacks_it`, `test_text_without_a_header_may_lack_a_column_of_the_parquet_beside_it`,
  `test_a_week_may_lack_a_column_of_the_table`, `test_a_week_may_be_one_empty_file`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
