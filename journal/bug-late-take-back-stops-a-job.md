# A claim that was taken back late stopped the sort that had taken it up

- **Found by:** an independent tester (a model), who tried to break [an earlier fix](bug-claim-taken-from-a-running-job.md).
- **How it showed:** A note was put into OUTPUT just as a sort claimed it, so the sort deleted its job's record. That deletion was held up, and landed under a second sort, which died.
- **Cause:** Anyone may take up a job whose record is stored, so no look before the deletion makes it safe.
- **Fix:** A sort that meets other files after its claim still refuses, but leaves the record, as a sort would that was killed there. The job can be resumed, cancelled or restarted.
  The record is deleted only if it hides something: a manifest is there, or the job that a `--restart` meant to follow is gone.
- **What remains:** In those two cases a deletion that is held up can still stop a later sort, with an error. Both take a held-up claim too, and that someone empties OUTPUT while the first command runs.
  To leave the record there is worse: `clean` would take a running job for one that was replaced. `nor_if_the_claim_had_met_a_result_that_is_gone_by_then` is expected to fail.
- **Way not taken:** A deletion with `If-Match` would spare a new job's record, but not the same job once it is resumed.
- **Test:** `nor_from_one_that_begins_while_the_deletion_is_held_up` in `crates/cli/tests/jobs/other_jobs.rs`, which failed before the fix. The tester's script finds no deletion to hold up.
- **Cost:** Reasoned: one small record stays in a folder that was refused in that instant, and the same sort would resume it beside the other files.
