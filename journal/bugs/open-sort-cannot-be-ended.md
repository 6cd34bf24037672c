# An open sort could not be ended, so an erasure could not be finished

- **Found by:** independent testers (models).
- **How it showed:** `expire` advised `cancel` for a sort that had been refused at its commit, or had never begun. That said "too late" or "no job", and the rows stayed for good.
- **Cause:** `cancel` knew only the job, which ends before the table's commit. Only a failed job, or one whose files were taken, was given up.
- **Fix:** `cancel` finds the job's batch and marks it, and the table's next command deletes its files. An offer that may be on its way is [outrun](../one-verdict-on-a-batch.md) first.
- **Test:** `test_the_advised_cancel_ends_a_sort_that_was_refused`, `test_cancel_tells_the_truth_of_a_sort_whose_offer_is_on_its_way`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** A mark for each offer. After a `cancel`, the same command begins anew with no `--restart`.
- **Limits:** `cancel` cannot ask a catalog. For a sort whose offer to one is unanswered it exits 1, though it withdraws the sort, and `expire` settles it.
- **A changed test:** The scenario `append-meets-cancel-or-clean` asked that a finished sort be committed in spite of `cancel`. It now asks that the `append` fail just if its `cancel` has succeeded, and never after the commit.
