# `--where` ignored the type that a column was given or had

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--type paid=boolean`, `paid = 'true'` lost `t`. A table's long was compared as text in a week with `total` or `1e3`.
  `--drop code` changed which rows were kept beside Parquet. `x = 'pro'` missed a stored column of JSON.
- **Cause:** The filter knew only whether a given type was text, knew a table only by a special case for its strings, and looked for a type among the
  kept columns alone.
- **Fix:** All of those give the column its [one binding](../one-binding.md).
- **Test:** `test_to_filter_while_converting_is_to_convert_and_then_filter`, `test_a_week_is_compared_as_the_tables_numbers`,
  `test_a_dropped_column_has_the_type_of_the_parquet_beside_it`, `test_a_stored_column_of_json_is_compared_as_its_records_were`, in
  `tests/interop/test_columns_where.py`.
- **Cost:** See [one binding](../one-binding.md).
