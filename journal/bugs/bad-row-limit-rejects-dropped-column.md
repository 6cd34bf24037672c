# `--max-bad-rows` set rows aside for a value that was dropped

- **Found by:** an independent tester (a model).
- **How it showed:** `--to parquet --type size=int64 --drop size` kept every row, and lost one to `_rejected/` under a limit.
- **Cause:** Only under a limit were given types checked before the columns were dropped.
- **Fix:** That check leaves out the columns that are not kept.
- **Test:** `test_a_dropped_column_need_not_fit_its_type`, in `tests/interop/test_given_types.py`.
- **Cost:** None.
