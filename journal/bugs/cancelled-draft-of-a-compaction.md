# `cancel` of a draft did not end its `compact --unique-by`

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** `cancel` of the first of the three jobs succeeded once that had finished, and the command went on and removed rows. If the command had been stopped, and `expire` ran, each rerun failed for a missing file.
- **Cause:** nothing tied the last batch to its [drafts](../storing-a-rows-age.md). So it was offered, or taken up again after the numbers that it reads had been deleted.
- **Fix:** a command fails as cancelled, before each draft and each offer, if one of its drafts is marked so. A batch is lost once the draft that it reads is.
- **What that missed:** `cancel` of a draft still succeeded while the last batch's offer was on its way, or had just won. Each offer is now marked for the drafts too. So `cancel` outruns it in a folder, and otherwise exits 1, as it does for the last job.
- **A test was replaced.** The expected failure wanted `cancel` to stop an offer to a catalog, [which it cannot reach](../one-verdict-on-a-batch.md). The new test wants it to succeed just when nothing is committed, at three moments, with and without a catalog.
- **Cost** (counted): two more writes for each offer of such a compaction, and their reads.
- **Tests:** `tests/interop/test_iceberg_cancelled_drafts.py`.
- **Cost:** by count, four more small reads.
