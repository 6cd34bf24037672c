# `compact --unique-by` on doubles had no way on with `--where`

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** it asked for `--type price=double` though the table had stored that. With `--where`, the option was then refused.
- **Cause:** only the command's own types counted. The command line refused any `--type` beside `--where`, even one that changes nothing.
- **Fix:** a stored `double` counts too, and only a `--type` that changes a column is refused beside `--where`.
- **Test:** `tests/interop/test_iceberg_duplicates_told.py`.
