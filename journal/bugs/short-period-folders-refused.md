# A folder with a short name of its period was refused

- **Found by:** An independent tester (a model), before any release had it.
- **How it showed:** `--partition-by 'day=day(ts)'` refused `year=2026/month=01/day=05/`, though every row was of that day. So it did `dt=20260105`.
- **Cause:** A folder that was not spelt as the result's own contradicted every row.
- **Fix:** It may also be the period's digits alone, or its last number.
- **Test:** `test_a_folder_may_have_a_short_name_of_its_rows_period` in `tests/interop/test_needed_columns.py`.
- **Cost:** None. Other spellings are still refused, and `--drop` is the way on.
