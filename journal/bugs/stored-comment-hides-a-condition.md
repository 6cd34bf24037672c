# A comment in a stored condition hid the run's own

- **Found by:** an independent tester (a model).
- **How it showed:** After `--where 'shop = 1 -- ours' --remember`, the first line of a later `--where` was ignored.
- **Cause:** Conditions were joined on one line.
- **Fix:** One with `--` ends in a line break.
- **Test:** `test_a_comment_in_a_stored_condition_hides_no_other`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
