# A merge skipped periods of its own history

- **Found by:** An independent tester (a model).
- **How it showed:** A weekly merge with `--partition-by 'dt=day(ts)' --drop dt --where "dt >= '2026-01-05'"` lost the old result's late rows, with exit 0 and `filtered: 0`. `verify` agreed.
- **Cause:** The decoders keep all the rows of a result that this very condition has made. But files were still skipped by their folders, so the result's periods were judged as the raw files' `dt`.
- **Fix:** `Pruner` skips no part of such a result.
- **Test:** `test_a_merge_skips_no_period_of_a_result_that_its_condition_has_made` in `tests/interop/test_needed_columns.py`.
- **Cost:** None but reading the rows that were lost.
