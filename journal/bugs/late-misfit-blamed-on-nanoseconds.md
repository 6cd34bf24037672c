# A late value that did not fit its type was blamed on nanoseconds

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `soon` at line 100002 under `--type x=date` gave "line 2: `x` has both nanoseconds and a year outside 1677 to 2262".
- **Cause:** To count lines, the file is read again from its start. That used the same profile, in which the fault had ruled out every type, so the first row failed.
- **Fix:** The second reading starts with an empty profile.
- **Test:** `a_late_value_that_does_not_fit_is_named_with_its_line` in `crates/cli/tests/jobs/floats.rs`.
- **Cost** (reasoned): None.
