# A damaged stage was called resumable

- **Found by:** an independent tester (a model).
- **How it showed:** The advice was to run the same command, which failed for ever.
- **Cause:** Every error after joining a job was marked resumable.
- **Fix:** This one is not, and names `--restart`.
- **Test:** `a_job_with_a_damaged_stage_is_not_called_resumable` in `crates/cli/tests/jobs/standing.rs`.
- **Cost:** None.
