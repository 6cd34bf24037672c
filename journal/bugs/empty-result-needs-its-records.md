# A table's empty result was called damaged once its outcome and its mark were gone

- **Found by:** an independent tester (a model), who tried to break [the check of an empty manifest](late-empty-manifest.md), which brought this bug.
- **How it showed:** `verify`, `cat` and `sort` exited 1, and `status` said that the job was unfinished.
- **Cause:** Only those two records could show that a manifest with no files was the job's own.
- **Fix:** So does a session of the job that has seen its manifest stored.
- **What was left:** With the sessions gone too, the result was still refused, until [its manifest named its job](empty-manifest-names-no-job.md).
- **Test:** `an_empty_result_of_a_table_outlives_the_loss_of_its_records` in `crates/cli/tests/jobs/other_jobs.rs`, seen to fail without the fix.
- **Cost:** Reasoned: a listing and a read of each session, only when both records are missing.
