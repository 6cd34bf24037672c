# A restart over a damaged outcome left the old versions of its parts

- **Found by:** an independent tester (a model), who tried to break [a fix](bug-restart-deletes-a-commit.md). No release had it.
- **How it showed:** In a versioned bucket the parts were deleted, as `--restart` advised. Their versions stayed and were billed, and `clean` said that nothing was left.
- **Cause:** Any doubt about the outcome kept the parts, also when there were none but hidden ones.
- **Fix:** With no part left, such a job is cleaned up as one that has failed. If it has a manifest, or a record shows that it had one, the versions stay, like those of any result that its owner has deleted.
- **Tests:** `a_restart_over_a_damaged_outcome_deletes_the_versions_of_parts_that_were_deleted_for_it` in `crates/cli/tests/jobs/buckets.rs`, seen to fail without the fix. The test after it covers the deleted result.
- **Cost:** Reasoned: a few requests, for such a job only.
