# A job that kept losing an intermediate did not always name it

- **Found by:** `a_store_that_loses_every_run_or_part_ends_in_an_error_and_can_be_resumed`, which failed once on a very busy machine.
- **How it showed:** The error ended "is still damaged: it cannot be read".
- **Cause:** An audit reports only which cells are lost, with no error of its own. If an audit was the last to find the loss, nothing named the object.
- **Fix:** The scheduler names it, with `*` for the job.
- **Test:** `an_intermediate_that_an_audit_finds_lost_is_named` in `crates/core/src/scheduler/tests.rs`, seen to fail without the fix.
- **Cost:** None.
