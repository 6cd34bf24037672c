# The advice of `--replace` lost rows

- **Found by:** an independent tester (a model).
- **How it showed:** A late file of another day lay beside the corrected ones. The error said to widen the condition, which removed that day, or to use `--where`, which took the file without its rows.
- **Cause:** No test followed the advice.
- **Fix:** It says to choose only the corrected files.
- **Test:** `test_the_advice_on_a_late_file_of_another_day_loses_no_row`, in `tests/interop/test_iceberg_replacing.py`.
- **Cost:** None.
