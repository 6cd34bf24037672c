# A UUID in capitals matched nothing

- **Found by:** an independent tester (a model).
- **How it showed:** `--where` gave no row.
- **Cause:** UUIDs are compared as they are printed.
- **Fix:** Another spelling is refused.
- **Test:** `test_a_uuid_in_capitals_does_not_just_match_nothing`, in `tests/interop/test_columns_where.py`.
- **Cost:** None.
