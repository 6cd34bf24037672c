# Checking the tests that 0.8.0 changed

An independent checker (a model) read the changes to existing tests from c9224e9a to f406a279, and compared the first four rows with 44907103 too.
It built nothing, so these verdicts come from reading. It found no fault test that had been loosened to pass.

| test | change | verdict |
| --- | --- | --- |
| `what_a_destroyed_store_held…`, and two like it | It waits for two copies of each object, not for a count of files. | Stricter. The old test was wrong, since it counted drafts. Its workload and its 120 s are the same. |
| twelve fills of a fleet | They no longer retry a 503. | As in 44907103. |
| `a_job_at_its_cost_limit_is_not_joined_again` | It keeps the workers' records. | As in 44907103, with a twin. |
| `rival-killed-halfway` | The first driver must stop before its commit. | As strict, and it has no exception now. |
| `a_second_sort_keeps_a_driver_of_its_own…` | The second sort differs in patience, not in its cost limit. | **Its author had not listed this.** The bounds are the same. The old case has a test again, which counts drivers but not dollars. |
| `a_late_part_does_not_stay_beside…` | An expected failure passes, by a refusal in place of a deletion. | Sound. A write that lands later is still an open bug. |
| a partition of only words for null | An expected failure passes. | Stricter: it checks the folder. |
| `a_resume_neither_downloads…` | Its set-up dates the receipts later. | Sound. Another test covers a part that is written again. |
| the bill of a tiny job | The expected failure tries eight seeds. | Stricter. The bug is open. |
| `IS NULL` beside `NA`; the folder `k=/`; a file shorter than its title | They expect other answers. | As strict. Each follows a fix. |
| the advice of `status` | A wrong answer that was asserted is an expected failure. | Stricter. |
| the judges of lines and of `_SUCCESS`, struck drivers, scarce slots, old results' records | They demand more. | Stricter. `check_bill` and the test of memory that runs out are still loose. |

## Claims

| claim | verdict |
| --- | --- |
| Nothing can keep a manifest from listing a part that is lost on its way. | Agreed. In a rerun, `status` said `unfinished` and the same `sort` mended it. Its expected failure asserts neither. |
| The script cannot judge a long template. | It can, once the template is copied into a bucket named `127`. With 22 functions it fails before the fix and passes after (once each). |
| The script of `wait` and another's Ctrl-C outlasts its job. | Agreed. With 300 files for 90, it failed twice of twice before the fix, and passed twice of twice after. |
| Spark puts a length before Avro's fixed values. | Seen in its manifest's bytes. |
| [What DuckDB does](one-binding.md). | It repeats. But `NA` among numbers, half a surrogate pair and `fee` beside `Fee` were kept with no attempt at a fix. They are now known issues. |

One new promise said too much, that no job commits beside another's part, and was corrected. One behaviour is weaker, as a fix's recorded cost: under `--max-cost`, a detached job can need `wait` after an outage.

## New tests that may fail now and then

None was seen to fail, in one run of CI.

- Random feeds with `any-upload-cloud`: random kills meet a crawl that is still open.
- The cloud drivers' scenarios that are new in CI hold the bill to 5%.
- `copies/slow.rs` has syncs of 11 s, and a disk counts as hung at 15 s.
- `a_copy_that_cannot_be_made…` deletes with no retry, just after its stores have restarted.
