# `cat` misread a nested key that has a dot in its own name

- **Found by:** an independent tester (a model).
- **How it showed:** In a table by `attrs.http.status`, whose field is called `http.status`, `cat` did not merge the runs, and `--key` found nothing.
- **Cause:** The key's path was its full name, split at every dot. That led to no field, so every key read as null.
- **Fix:** The path is found in the schema, by the field's id.
- **Test:** `test_a_nested_key_may_have_a_dot_in_its_own_name` in `tests/interop/test_iceberg_ages.py`.
- **Cost:** None.
