# A restart over a damaged outcome left the old versions of its parts

- **Found by:** an independent tester (a model), who tried to break [a fix](restart-deletes-a-commit.md). No release had it.
- **How it showed:** In a versioned bucket the parts were deleted, as `--restart` advised. Their versions stayed and were billed, and `clean` said that nothing was left.
- **Cause:** Any doubt about the outcome kept the parts, also when there were none but hidden ones.
- **A fix that was undone:** With no part left, such a job was cleaned up as one that has failed, unless a record showed that it had had a manifest. Another tester (a model) killed the driver just after the manifest,
  damaged the outcome and deleted the result. `clean` then deleted the parts' versions for good (measured). Versions that stay cost only storage, so the bug is **open** again.
- **Tests:** `a_restart_over_a_damaged_outcome_deletes_the_versions_of_parts_that_were_deleted_for_it` in `crates/cli/tests/jobs/buckets.rs` is expected to fail. The two after it cover the deleted result.
- **Left to try:** The manifest is now [looked for among the old versions](cancel-overlooks-a-deleted-manifest.md), but only as a reason to keep versions. To delete them where none is found was not tried.
