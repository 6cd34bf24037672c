# `--where` took `v` for `V`

- **Found by:** an independent tester (a model).
- **How it showed:** `"V" IS NOT NULL` kept a row whose `V` is null in the result.
- **Cause:** A row that lacked a name gave its other case, even where the result keeps the two apart.
- **Fix:** If the sample has both in one row or file, only the exact spelling counts. If only later rows do, and one was mistaken, the job stops.
- **Test:** `test_a_condition_tells_a_column_from_its_twin`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
