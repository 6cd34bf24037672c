# A week of CSV with no times was refused

- **Found by:** the bound on refusals in `crates/tables/tests/laws`, before any release had it.
- **How it showed:** The table's column in UTC was said not to hold nanoseconds without a zone.
- **Cause:** The fix for [far times](times-of-text-refused.md) kept both kinds of nanoseconds among the types of a column of nulls.
- **Fix:** It keeps only the stored zone's.
- **Test:** `test_a_week_of_csv_may_have_no_times`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
