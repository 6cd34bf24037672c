# A struct of nulls shifted the checks of later columns

- **Found by:** an independent tester (a model).
- **How it showed:** Seconds and milliseconds were merged as bare integers, and files of one schema were refused. Variants that were shredded
  differently were merged, or their members renamed.
- **Cause:** The checks walked a file's fields after those without values had been given the null type, and the names those of the union. So they
  paired fields with the wrong leaves, and no longer knew a variant.
- **Fix:** They walk the file's own fields. A variant's claim has the exact name and type of each leaf.
- **Limits:** 0.6.0 refused these variants. It takes a leaf that is wholly null, as DuckDB writes one, or members that differ in case or width, and
  the tests had not tried DuckDB's files.
- **Test:** `test_a_struct_of_nulls_shifts_no_check`, `test_variants_that_duckdb_has_shredded_differently_are_refused`, in
  `tests/interop/test_columns_values.py`.
- **Cost:** None.
