# Lasting misreads had a sound job's record called damaged

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Under `--flip-byte 100%`, `status` and `resume` said within 2 s that `job.json` was damaged, and `resume` advised giving the job up. A sound manifest was blamed in the same way.
- **Cause:** After 40 wrong readings an object counted as damaged, even if no two were alike. Only outcomes and stages demanded that they agree.
- **Fix:** The job's record and the manifest are read by that rule too, `Store::fetch_surely`. Readings that differ are an outage, which changes nothing.
- **Not changed:** Intermediates, a queue's entries, sessions and the manifest's index are made again or done without if they cannot be read. There an outage would stop a job that now goes on.
- **Test:** `misreads_of_a_job_or_a_manifest_are_an_outage` in `crates/cli/tests/jobs/misread_records.rs`.
- **Cost:** None.
