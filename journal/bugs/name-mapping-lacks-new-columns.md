# A column that `append` added was null in files that `add_files` brought later

- **Found by:** an independent tester (a model).
- **How it showed:** In a table that had had `add_files`, Spark read that column of such files as null, and pyiceberg could not scan them.
- **Cause:** Files without field ids are read by the property `schema.name-mapping.default`. Spark and pyiceberg extend it with each new column, and `append` did not.
- **Fix:** The commit that adds fields adds them to the mapping, if there is one.
- **Wrong guess:** That a new field should take its name from a sibling that had it, as in those engines. They do so on request. A second tester's file with a column's former name made nulls of the renamed column, and brought dropped values back.
- **Limits:** Such a field stays unmapped, so files that `add_files` brings later give its values to the older column. A mapping has one id for a name, so none is right for both the older files and those,
  and the rows that the table has come first. `test_such_a_column_is_mapped_for_the_files_that_come_later` is expected to fail. Columns that earlier releases added stay unmapped. Mapping them unasked could change what a table reads, in a commit that no requirement guards.
- **Test:** `tests/interop/test_iceberg_name_mapping.py`.
- **Cost:** None.
