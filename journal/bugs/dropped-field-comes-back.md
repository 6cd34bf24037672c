# A dropped field came back

- **Found by:** an independent tester (a model).
- **How it showed:** `append` added, with its values, a field that Spark had dropped from a map's values or from a struct that was renamed since, or whose schema had expired.
- **Cause:** Drops were worked out from the old schemas' full names, and Parquet's `key_value` stayed in the input's path.
- **Fix:** A dropped field is also withheld under the present name of the nearest column around it. The list of taken files notes every column by its id, so it outlasts the schemas.
- **What is left:** A column that another engine adds, drops and expires between two appends is never seen.
- **Test:** `test_a_field_that_is_dropped_from_a_maps_values_stays_out`, `test_a_dropped_field_stays_out_of_a_renamed_struct` and `test_a_dropped_column_stays_out_once_its_schema_is_removed`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** The list grows by a name for each column.
