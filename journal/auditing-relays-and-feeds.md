# Relays, bad rows, partitions and appends, checked from outside

An auditor (a model) that wrote none of this code read the tests that changed from b08e47df to 963fcf29, and some from just before. It then ran the checker from seed 81000 up,
on builds from b9ad52be to 74d07432, under a load of 150 to 200 on 32 cores. All figures are measured. It ran no Rust test and no simulated history.

## The promises, and what judges them

| promise | judged by |
| --- | --- |
| The first four [promises](../docs/concepts/promises.md), stability, an end to every command, and the bill | the checker's [rules](../docs/internals/checker.md#the-rules) |
| A job outlives its laptop and its cloud drivers, which end with it, are billed, and keep to `--max-cost` | `cloud-driver*` and `watcher*`; new: `cloud-drivers-bill-their-workers` |
| The clean-up aborts the uploads of killed workers, in every scratch bucket | new: `no-upload-stays-open` and `copies-outlast-their-workers` |
| A divided tally gives the true manifest | `many-parts-*` |
| A file has one partition and lies in its folder; `_SUCCESS` follows the manifest | 43 scenarios `@partitioned` |
| Each bad row is in `_rejected/` once, with its place and text; a higher limit keeps the work | new: `bad-rows-are-set-aside-once`, `bad-rows-*` and 16 scenarios `@dirty` |
| `append` takes each file once, whichever commands die or overlap | `append-*`; new: `append-free-for-all` |

`--where`, `--select`, ill-typed rows, cut files and REST catalogs were not run under faults here.

## What failed

Of 202 trials 197 passed. None lost, doubled or misplaced a record, and no failure came of the machine's load.
Twelve more tried the new scenarios on an earlier build. All failed for its lack of `_SUCCESS` or by the first, second and fourth causes here.

| trial | cause | now |
| --- | --- | --- |
| `bad-rows-are-lost-or-corrupted`, 81001 | A file of bad rows that the store kept damaged was committed, with exit 0. Only its size was compared. | Fixed by ce778eb6. That seed and four more pass. |
| `bad-rows-outlast-their-drivers`, 81001 | Each split read its file from the start to count lines: 1.2 GB for 45 MB. No worker of 12 s got through. | [Fixed](bugs/bad-rows-outlast-workers.md) by 963fcf29, which the auditor has not run. |
| `bad-rows-get-their-limit-late`, 81040 and 81041 | A resume with `--max-bad-rows` adopts a worker that has no limit, and fails with its error. | [Fixed](bugs/rerun-adopts-a-worker-without-a-limit.md) by 43ef6d5d. |
| `worker-kill-after-put@partitioned --driver cloud`, 81070 and 81071 | 15% of the drivers' own uploads kill them, so each lives under 5 s, and the next comes 10 s later. The job crawls past the checker's 150 s. | Open. It is slow, and was not seen to end. |
| `bad-rows-outlast-their-drivers`, 81003, in a run by the author of that fix, beside the 202 | `status` gave 94% of the true bill, under handovers, doubled events and killed workers. | Open. The cause is unknown. |
| `driver-killed-at-every-step@dirty`, 81020, stopped after 224 drivers | The scenario took the queue's ticket for progress, and so never let a driver past `_SUCCESS`. | The scenario is mended, and passes on 2 MB. |

Two of the auditor's own scenarios were wrong at first. One aimed its kills at all uploads, since a change of faults resets `--kill-keys`.
The other passed nine times with parts that were too small to be copied. Mended, it left 13 uploads open in ten trials, and all were aborted.

## The changed tests

| test | change | verdict |
| --- | --- | --- |
| `jobs/bill.rs` | It came to run under cloud drivers, with the new default. | **Much weaker. Restored.** Workers had 3% of the GB-seconds of a like job, which is within the tolerance. |
| `history/play.rs`, `check_bill` | The lower bound leaves out freezes that outlast the report or the time limit. | Fair: a kill leaves the same records, so no figure could pass for both. But it excused bills that claim to be exact. **Narrowed.** The gap has an expected failure for drivers, and none for workers. |
| `jobs/copies.rs` | One dead bucket of one, not of two. | Fair. But the clean-up's test passed with no sweep of the other buckets. **A case was added.** |
| `test_random_feeds.py`, killed workers | Pinned to the laptop. | Fair: it was written so. It avoids the crawl above. `bad-rows-*` has the cloud driver. |
| `drivers_that_only_wait_end_at_the_cost_limit` | $0.003 for $0.002. | Fair: $0.002 is now kept back. The bill must still keep to the limit. |
| The checker: an index, relays' records, a watcher's reads, `_SUCCESS`, and partitions' folders | Allowed. | Fair: each is narrow and documented. The 12 excused bills are judged again. |
| The checker: a partition's file counts as finished once its cell's list is stored | An exception to `resume-redoes-nothing`. | Fair: the cell is what is committed. |
| The checker: `line` may be null under a short time limit | With 963fcf29. | Weaker, as that promise now is. File, offset, text and count are judged as before. |
| `jobs/memory.rs` | 80 columns for 16. | Fair. But the Parquet half of its neighbour may no longer need a larger worker. |
| `text/syntax.rs`, a false boundary | Other ends. | Fair, but its ends no longer cross, so that case is not played. |
| `jobs/{report,standing,commit,automation,partitions,text_doubts,text_signs,world}.rs`, `golden.rs`, `test_feeds.py`, `test_deploy_functions.py`, and the fleet's default driver | They follow changed behaviour, or wait for what they assumed. | As strict or stricter. |
