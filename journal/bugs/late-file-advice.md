# A late file's error offered only `--restart`

- **Found by:** an independent tester (a model).
- **How it showed:** A file came into the INPUT of an interrupted job. The ways on that the error named threw the finished pass away.
- **Cause:** The message did not say that `--exclude` resumes the job.
- **Fix:** It does.
- **Test:** `a_job_says_how_to_get_past_a_change_of_its_input` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** None.
