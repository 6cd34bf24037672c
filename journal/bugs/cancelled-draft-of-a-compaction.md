# `cancel` of a draft did not end its `compact --unique-by`

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** `cancel` of the first of the three jobs succeeded once that had finished, and the command went on and removed rows. If the command had been stopped, and `expire` ran, each rerun failed for a missing file.
- **Cause:** nothing tied the last batch to its [drafts](../storing-a-rows-age.md). So it was offered, or taken up again after the numbers that it reads had been deleted.
- **Fix:** a command fails as cancelled, before each draft and each offer, if one of its drafts is marked so. A batch is lost once the draft that it reads is.
- **Still open:** `cancel` of a draft succeeds while the last batch's offer is on its way, and that offer can win. `cancel` of the last job is exact.
- **Tests:** `tests/interop/test_iceberg_cancelled_drafts.py`.
- **Cost:** by count, four more small reads.
