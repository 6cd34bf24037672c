# A claim that is taken back late stops the sort that has taken it up

- **Found by:** an independent tester (a model), who tried to break [an earlier fix](claim-taken-from-a-running-job.md).
- **How it shows:** A note is put into OUTPUT just as a sort claims it, so the sort deletes its job's record. That deletion is held up, and lands under a second sort, which stops with an error. No result is lost.
- **Cause:** Anyone may take up a job whose record is stored, so no look before the deletion makes it safe.
- **Not fixed.** To leave the record was tried, and undone, since it caused [a worse bug](kept-claim-commits-beside-strangers.md).
- **Way not taken:** A deletion with `If-Match` would spare a new job's record, but not the same job once it is resumed.
- **Test:** `nor_from_one_that_begins_while_the_deletion_is_held_up` in `crates/cli/tests/jobs/other_jobs.rs` is expected to fail.
