# `--drop` left a field inside 100 arrays

- **Found by:** an independent tester (a model).
- **How it showed:** It stayed, with exit 0.
- **Cause:** What lies deeper than 64 levels is copied.
- **Fix:** Such a record is a bad row.
- **Test:** `test_a_dropped_field_does_not_stay_inside_deep_arrays`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
