# A job took the sessions of an earlier one for its own

- **Found by:** an independent tester (a model).
- **How it showed:** In a versioned bucket they came back, inflated the bill, and stopped repairs and the clean-up.
- **Cause:** Pruning deleted their delete markers, and any session of the same generation was read.
- **Fix:** A name that has been deleted is not pruned, and sessions of another job are ignored.
- **Test:** `a_job_neither_revives_nor_counts_the_sessions_of_an_earlier_one` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** One listing for each pruning, in versioned buckets.
