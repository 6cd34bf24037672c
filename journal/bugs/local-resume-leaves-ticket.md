# A job that was finished with `--local` left its ticket

- **Found by:** an independent tester (a model).
- **How it showed:** `_queue/JOB.json` stayed in the scratch bucket.
- **Cause:** Only a driver with a queue deleted it.
- **Fix:** One with none deletes it by the scratch buckets of the job.
- **Test:** `a_job_that_is_finished_on_this_machine_leaves_no_ticket` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** One request.
