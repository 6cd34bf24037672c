# A legacy date moved when it became a timestamp

- **Found by:** an independent tester (a model).
- **How it showed:** Spark read 1500-03-01 as 1500-03-11.
- **Cause:** Spark does not rebase a timestamp without a zone.
- **Fix:** Such files are refused.
- **Test:** `test_legacy_dates_are_not_widened_to_timestamps`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
