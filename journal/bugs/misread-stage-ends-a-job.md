# Misreads of a stage's record made a committed job count as failed

- **Found by:** an independent tester (a model), from the code. It was then shown on the real program.
- **How it showed:** A committed job had a part to make again, and every download of a stage's record was misread. The job recorded a loss, after which `clean` deletes what could mend it.
- **Cause:** Readings that all differed passed for damage in the store.
- **Fix:** When a driver loads the stages, one counts as damaged only if its readings agree, as for [an outcome](misread-outcome-deletes-parts.md). Otherwise the command stops, and can be run again.
- **Test:** `misreads_of_a_stage_do_not_end_a_committed_job` in `crates/cli/tests/jobs/dead_ends.rs`, seen to fail without the fix.
- **Cost:** Reasoned: none.
