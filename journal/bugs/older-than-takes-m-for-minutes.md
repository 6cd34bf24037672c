# `--older-than 3m15d` meant minutes

- **Found by:** an independent tester (a model).
- **How it showed:** It expired a snapshot of 20 days.
- **Cause:** Only a last `m` was refused as ambiguous.
- **Fix:** Any is.
- **Test:** `test_a_unit_that_may_be_minutes_or_months_is_refused_anywhere`, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** None.
