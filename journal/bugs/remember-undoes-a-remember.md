# One `--remember` undid another

- **Found by:** an independent tester (a model).
- **How it showed:** While a scheduled `append --remember` ran, another stored a filter and a drop. The first then stored its stale options over them, and both exited 0.
- **Cause:** The options were inherited once, at the start, and written on whichever version was current.
- **Fix:** Each offer works out what to store from the version that it builds on, and the run's own options. Conditions are stored as a list, so one that is remembered each week no longer grows.
- **Test:** `test_a_run_that_remembers_keeps_what_another_has_stored_meanwhile` and `test_a_condition_that_is_remembered_each_week_is_stored_once`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
