# `--restart` over an unreadable outcome deleted a result that was being published

- **Found by:** a developer (a model), as what was left of [an independent tester's find](misread-outcome-deletes-parts.md).
- **How it showed:** A job's outcome rotted between its read-back and the manifest. A `--restart` took the job to have failed, and its deletion of the parts landed after the first sort had exited 0.
- **Cause:** A restart gave up the job before it, whatever its outcome said. One that cannot be read may be a commit, and nothing can stop the manifest of a commit.
- **Fix:** A restart deletes no more than `clean` does. If such a job has parts, `sort` and `--restart` refuse, and name the two ways on: another OUTPUT, or deleting those parts once no sort runs there.
  With no parts there is nothing to lose, and the restart goes ahead.
- **What remains:** An independent tester (a model) showed that an empty result, which has no parts, is still restarted over. Its sort exits 0, and readers refuse its manifest. No row is lost.
  To refuse would leave no way to restart once the parts are deleted, and was not built. `a_restart_does_not_hide_an_empty_result_that_is_being_published` is expected to fail.
- **Way not taken:** To keep the old parts until the new job's manifest has won its name. If the old manifest won, its result would lie among the new job's parts.
- **Tests:** `so_does_a_restart_if_the_job_commits_meanwhile` in `crates/cli/tests/jobs/misread_records.rs`, which failed before the fix. `a_commit_whose_record_is_kept_damaged_is_not_published` in `dead_ends.rs` follows the advice.
- **Cost:** Reasoned: a job whose outcome is damaged takes a deletion by hand before it can be restarted. Other restarts make no new request, but for one or two reads after a failed proof.
