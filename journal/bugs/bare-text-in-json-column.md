# CSV put bare words in a column of JSON

- **Found by:** an independent tester (a model).
- **How it showed:** DuckDB could not read the result, and `""` became a null.
- **Cause:** A field was copied as if it were JSON.
- **Fix:** One that is not becomes a string of JSON.
- **Test:** `test_a_field_enters_a_column_of_json_as_json`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
