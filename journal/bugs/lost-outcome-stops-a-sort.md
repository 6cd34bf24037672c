# An outcome that the store lost stopped the sort with a false reason

- **Found by:** an independent tester (a model), who tried to break [the read-back of a commit](damaged-outcome-of-a-commit.md), which brought this bug.
- **How it showed:** The store acknowledged the outcome and lost it. `sort` exited 1 with "the records of the job have been removed".
- **Cause:** An absent read-back was taken for an emptied OUTPUT.
- **Fix:** While the job's record is there, the outcome is offered again, up to ten times. Then the error says that the store does not keep it, and the job can be resumed.
- **A way not taken:** Publishing with no outcome, as 0.4.0 did. A `cancel` could then win, and delete the parts.
- **Test:** `an_outcome_that_the_store_loses_is_written_again` in `crates/cli/tests/jobs/dead_ends.rs`, seen to fail without the fix.
- **Cost:** Reasoned: none unless an outcome is lost. A store that loses every outcome commits no job.
