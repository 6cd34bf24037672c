# Ending a copy of a job wiped the original, and a downloaded one panicked

- **Found by:** an independent tester (a model).
- **How it showed:** `cancel` of a copy in S3 deleted the runs and the ticket of the original. `status`, `clean` and `cancel` of a local copy panicked.
- **Cause:** Names in the scratch buckets depend on the id of the job alone.
- **Fix:** A job records its OUTPUT, and a copy leaves the scratch buckets alone while the original may go on. A local folder has no scratch buckets.
  That missed jobs of 0.3.0, as a tester saw in the code. Their OUTPUT is read from their ticket. One that has no ticket is taken for the original.
- **Test:** `cancelling_a_copy_leaves_the_progress_of_the_original`, `so_does_cancelling_a_copy_of_a_job_that_does_not_record_its_output` and `every_command_takes_a_result_that_was_downloaded` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** One field. Ending the original still makes a copy redo its runs.
