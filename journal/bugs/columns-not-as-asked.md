# A result's columns were not those that were asked for

- **Found by:** an independent tester (a model).
- **How it showed:** `--select id,a,b` gave `id,b,a` if the first file lacked `a`, or had no kept record of JSON. A dropped column stayed if it had a `--type`, or the INPUT was an
  empty result.
- **Cause:** Each file was projected, but not their union, the given types or an empty schema.
- **Fix:** Those are too.
- **Test:** `test_selected_columns_keep_their_order_though_the_first_file_lacks_one`, `test_a_dropped_column_does_not_come_back`, in
  `tests/interop/test_columns_names.py`.
- **Cost:** None.
