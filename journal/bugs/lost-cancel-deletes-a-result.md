# A cancel whose record the store lost deleted a committed result

- **Found by:** an independent tester (a model), with the stand-in's `--lose-object` and a proxy that held requests up.
- **How it showed:** The store acknowledged a cancel's outcome and lost it. `cancel` exited 0, and the job committed all the same. If the cancel's bulk delete was slow too, `sort` exited 0, and then all 10 parts were deleted from under the manifest (measured, 3 of 3 for each).
- **Cause:** [Only a commit's record was read back](lost-outcome-stops-a-sort.md). A cancel or a failure acted on the outcome that it had offered, while the record's place was still free. `--restart` cancels in the same way.
- **Fix:** Every outcome is read back, and offered again if it is gone, up to ten times. Then the command exits 1, and has deleted nothing.
- **Test:** `a_job_is_not_given_up_by_a_record_that_the_store_loses` in `crates/cli/tests/jobs/lost_outcomes.rs`, seen to fail without the fix.
- **Cost:** Reasoned: one more GET for a cancel, a restart or a failure. If the store keeps such a record damaged, its writer now reports that damage and keeps the parts, as every later command did already.
- **Not covered:** A store that shows the record and loses it later.
