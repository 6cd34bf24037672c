# `delete` found no string in a column of JSON

- **Found by:** an independent tester (a model).
- **How it showed:** A column had `123` beside `"anna@example.com"`. `delete --where "customer = 'anna@example.com'"` said that the table had no such row.
- **Cause:** A table stores such values as strings, with their quotes. A job that read the table's own files was not told which strings hold JSON, and neither were the bounds.
- **Fix:** The job's columns carry those ids, and the condition reads the values as it does a result's JSON. Their bounds decide nothing.
- **Test:** `test_a_tables_strings_of_json_are_compared_as_a_results_are`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** A `delete` by such a column reads every file.
