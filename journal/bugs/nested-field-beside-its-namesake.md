# Options saw only the flat one of `a.b` and a nested `a.b`

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Some rows of JSON had `{"a.b":1}` and others `{"a":{"b":1}}`. `--where` left out the second kind, `--select` emptied them, and `--unique` took them all for one null key.
- **Cause:** A column of that very name wins over the path, for all rows.
- **Fix:** `--where` reads the nested field of a record that lacks the column. A key or a `--select` stops at such a row or Parquet file, and `--select a.b,a` keeps both forms.
- **Test:** `test_a_row_may_have_a_dotted_name_as_a_nested_field`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** JSON with a flat key whose name has a dot takes the slower way to Parquet. A key in both forms has no way on but to write the rows in one.
