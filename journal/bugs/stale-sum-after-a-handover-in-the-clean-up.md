# After a handover in the clean-up, `status` showed a stale sum

Mended in 0.11.0. No release had it.

- **Found by:** `the_status_of_a_job_of_thousands_of_invocations_takes_a_laptop_under_three_seconds`, once another change had moved its draws.
- **How it showed:** The brief `status` of a finished job gave $1.2387 and the full one $1.2425 (simulated). The brief one lacked the last session.
- **Cause:** Only a leader stored the sum, and one that handed over left that to its successor. But a successor that finds the job committed cleans up without the lease. The old sum passed for current until the lease had lapsed, and after that `status` read every row.
- **Fix:** The driver that has cleaned up stores the sum too (da7ff994).
- **Test:** `the_driver_that_ends_another_s_clean_up_leaves_the_sum_for_a_brief_status`, in `crates/sim/src/laptop/relay_tests/handover.rs`. It fails without the fix.
