# `clean` deleted the parts of a sort that exited 0, if the record of its commit was damaged

- **Found by:** an independent tester (a model).
- **How it showed:** The store kept the outcome with a flipped bit. A `clean` that looked before the manifest had landed took the job to have failed, and deleted its parts after the sort had succeeded.
- **Cause:** Everyone takes an unreadable outcome with no manifest for a failure, but its writer never read it.
- **Fix:** The driver reads its commit back before it stores the manifest. If that is damaged, the job fails for it too.
- **What remains:** See [the next find](misread-outcome-deletes-parts.md).
- **Test:** `a_commit_whose_record_is_kept_damaged_is_not_published` in `crates/cli/tests/jobs/dead_ends.rs`, seen to fail without the fix.
- **Cost:** Reasoned: one more read before the manifest, and in a small job one more listing. A job whose outcome is kept damaged must be restarted.
