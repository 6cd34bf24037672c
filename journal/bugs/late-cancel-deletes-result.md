# A late `cancel` deleted a committed result

- **Found by:** an independent tester (a model).
- **How it showed:** Its write of the outcome was held up until the job had committed and `_job/` was deleted. Or the store ignored `If-None-Match`, where two sorts could also both succeed.
- **Cause:** A create that succeeded was believed, and parts were deleted with no look at the manifest.
- **Fix:** The manifest is looked for after that write, and again just before any part is deleted. Before a job is started, `_job/.probe` shows whether the store honours both conditions, and one that does not is refused.
- **Wrong guess:** The first probe passed a bad store after any lost reply, since the client then takes an existing object for a refusal. It no longer does for an empty one.
- **Test:** `a_late_cancel_leaves_a_result_whose_records_were_deleted` in `crates/cli/tests/jobs/other_jobs.rs`. `a_store_that_ignores_the_conditions_of_writes_is_refused_before_it_can_do_harm` in `crates/sim/tests/histories.rs`.
- **Cost:** Reasoned: three writes and a deletion, in three round trips, before each new job in S3.
