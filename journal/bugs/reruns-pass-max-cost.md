# Running a job again at its `--max-cost` passed the limit

- **Found by:** an independent tester (a model).
- **How it showed:** Each run added about $0.0002, without end.
- **Cause:** The driver joined the job and took the lease before it looked at the limit.
- **Fix:** It refuses first, if what is left would not pay for ending the job.
- **Test:** `a_job_at_its_cost_limit_is_not_joined_again` in `crates/cli/tests/jobs/standing.rs`.
- **Cost:** The few reads of a refused run are in no bill.
