# Checking the promises of 0.11.0

The author, a model, wrote none of the product. Everything here is measured, on real processes and the stand-in, with 32 cores under a load of 30 to 430.

**On 73b28c7e, 1,788 jobs gave no lost, doubled or misplaced row. Six trials failed in other ways.** An earlier build gave one wrong answer, which is mended.
Two error messages changed afterwards, and [that build was checked again](#once-more-on-the-released-build).

## The promises

The rules are in `tests/promises/judge.py`, or else in the file of `tests/promises/lake/` that is named. [The checker's page](../docs/internals/checker.md) has their terms.

| promise | made in | checked by |
| --- | --- | --- |
| Success only after a stored manifest | the brief | `success_means_manifest`, `one_outcome`, `report_is_true` |
| Each record once, in order, and stably | the brief; promises 1 and 5 | `result_is_the_stable_sort`, `manifest_is_true`, `files_lie_in_their_partitions`, `keys_are_kept_together` |
| Spare attempts stay out | the brief; promise 2 | `objects_are_written_once`, `committed_result_never_changes`, `superseded_parts_are_gone_at_success`, `no_upload_stays_open` |
| Input is never changed | the same | `only_output_is_touched`, `input_is_pinned` |
| A driver resumes and redoes nothing | the brief; promise 3 | `resume_redoes_nothing`, `finished_files_are_kept` |
| Trouble is slow or loud, and every command ends | the brief; promises 4 and 6 | `failures_are_explicit`, `commands_end_within_their_patience`, `cloud_drivers_end_with_their_job` |
| Skew fits a worker's memory | the brief | `workers_stay_within_their_memory`, with hot and equal keys |
| The bill and its limits are true | promise 7 | `bill_is_true`, `cost_limit_holds`, `workers_stay_within_the_limit` |
| The driver sees only a sample; intermediates go; bad rows are kept | how a sort works; rows | `records_bypass_the_driver`, `nothing_is_left_behind`, `bad_rows_are_set_aside_once` |
| A merge equals a sort of everything | the weekly guide | the rules above, in `merge-*` |
| `append` takes each file once, whole or not at all; `compact` leaves one run | tables | the eleven rules of `lake/judge.py` |
| `delete`, `--replace`, `--unique-by` and `--type` commit whole or not at all, and remove only what is meant | tables | **new**, in `upkeep_judge.py`: `each_commit_is_a_whole_change_that_was_asked_for`, `success_means_done`, `commits_form_one_line`, `rewritten_files_are_truly_listed` |
| `--json` counts the rows that left | errors and JSON | **new:** `removals_are_reported_once` |
| `expire` spares what is current, tagged, young or yet to be committed | tables | **new:** `snapshots_keep_their_rows`, `only_what_is_due_expires` |
| `delete` and `expire` erase a user | the erasure guide | **new:** `expiry_erases`, which searches every object |
| After `register` the folder is refused, and no commit is lost | tables | **new:** the same rules, in `register-struck-or-raced` |

Also new are parts that leave a slow name and are then struck, and a store whose process is frozen, or killed and restarted. No earlier rule was changed.

## Planted errors

| scenario | planted | caught |
| --- | --- | --- |
| `every-rule-can-fail` | 29 forgeries of a sort's record | all |
| `append-rules-can-fail` | 11 forgeries of a table's, and 3 of its rows | all |
| `upkeep-rules-can-fail` | 20 forgeries, such as a delete of too many rows or too few; and in the store, an erased data file and an erased manifest put back, and a live file taken away | all |
| `changes-keep-the-order-of-equal-keys` | the real bug below, in e5cedd5a | in 5 of 6 trials; with the fix, 8 of 8 pass |

## The check

Every scenario ran, with seeds from 1,100,000 up that no earlier run had used, 24 at once. For the first half, the full CI ran beside them. A throwaway script chose the order, and gave the tables, merges and pieces more turns.
Another 34 trials missed their faults, and are not counted. No failed trial was run again.

| scenarios | trials |
| --- | --- |
| `delete`, `expire`, `register` and the other changes | 180 |
| `append` and `compact` | 96 |
| files of many pieces, and parts that move (23) | 83 |
| merges of sorted input | 20 |
| the store: faults, outages, dead buckets, freezes (8) and restarts (6) | 285 |
| workers | 135 |
| all others | 855 |
| all, of which 588 had cloud drivers | 1,654 |

They met 2,586 workers or cloud drivers that the stand-in killed, over 400 killed commands, 403 pauses, 2,770 lost replies, and 40,773 refusals with 503.

### Every failure

| trial and seed | what happened | cause |
| --- | --- | --- |
| `worker-kill-after-put@zstd`, 1100030, under both drivers | Sound input was refused. | Its records are spaces but for six bytes, of which one was a line feed, so one file looked like text. The error did not name `--format fixed`; since 19b660c2 it does. |
| `worker-timed-out@zstd`, 1100598, cloud | 10 workers ran under `--workers 8`. | Six were frozen, and the drivers handed over every few seconds. It is a known issue. |
| `cancel-without-a-bucket@parquet`, 1101154 | `cancel` refused a job that lacked a part, so its files stayed. | The only scratch bucket was gone, so nothing showed the lack. That is a known issue, but here it came without `--unique`. |
| `cost-limit-while-the-store-stalls@parquet`, 1100904 | The bill had 2,184 requests for 1,416, and was marked as estimated. | The store had left 633 requests unanswered, which probably accounts for most of it. It was not traced, and is not mended. |
| `joined-file-is-mended-from-harmed-pieces`, 1100412 | A part was "written with different contents". | Probably the checker's error. The deleted part was made again with other cuts, which changes a multipart ETag, and the result is right. The rule stays until a second author can review a change. |

Six more trials showed only known issues that their scenarios name: two untold removals, two stray probes, a live bill of 2.5 times the truth, and a refused `cancel`.

## Once more, on the released build

One of the product's authors ran the same checker on ec6fc30a, with `--sample 950 --seed 1200000 --jobs 56`, and stopped it when only replays of missed faults were left.
**Of 1,403 trials, none had a wrong row, and 12 broke a limit or the bill.** None was run again, and none is mended.

| trial and seeds | what happened |
| --- | --- |
| `worker-timed-out`, cloud: 1200036, 1200291, 1200309, 1200310, 1201368 | Up to twice `--workers` ran, with frozen workers and a function timeout of 6 s. On 20 other seeds it failed 11 times, and 9 times at e5cedd5a, mostly near the first handover. CI's seed passes, which hides how common this is. |
| `cost-limit-while-the-store-stalls`, 1200699 | The job spent 106% of its `--max-cost`, where 105% passes. |
| the same, 1200708; `bill-under-swallowed-replies`, cloud, 1200548 | The bill had 134% and 113% of the true requests. |
| `every-worker-vanishes`, cloud, 1200561 | `--patience 10s` went on for 72 s with no progress. |
| `every-command-ends-when-the-store-hangs`, 1200236 | `--patience 70s` took 75 s. |
| `half-of-all-requests-refused`, 1200340, under both drivers | It read just over 1.5 times the calm job's bytes. |

Only the first was compared with an earlier build, and none was traced.

## Before the last build

On e5cedd5a, 376 trials of the earlier scenarios ran, and about 250 of the new ones.

| find | outcome |
| --- | --- |
| **After a `delete`, `compact --unique-by` could keep a later row in place of the first.** Under other keys, a run's files were read in the order of their folders' random names. | Mended in 3ab670ab. A throwaway model of ties under appends, splices and deletes found 4 of 12 histories wrong before, and 0 of 120 after. |
| `delete` sorts a file by the table's present order. If the order changes before it and back after it, ties move: 14 of 60 such histories. | Left, since nothing promises the order of ties under a former key. |
| A command whose reply is lost, and whose snapshot then expires, reports no rows. | A known issue. The table is right. |
| `half-of-all-requests-refused@csv-gzip`, 110038, cloud, read 1.68 times the calm job's bytes, where 1.5 is allowed. | A live worker's record was refused eight times running, so its split, which was 79% of the input, was read again. Not mended. |
| `homes-come-and-go-under-other-faults@ties`, 110205, cloud, passed its 150 s. | Eight drivers were killed, and their successors retried a dead bucket. It committed at 144 s. Not mended. |

The wrong guess was again that kills and races would lose rows. The one wrong answer needed neither, and first showed as one row in 394, since few duplicates lie across two files' boundary.
Two first drafts of scenarios were themselves wrong: one appended numbers to a column that it had made text, and one crashed in a forgery.

## The earlier testers' scripts

These lie outside the repository. Both builds got the same verdicts. All 33 checks for wrong answers pass, as do the 18 reported inputs and the four checks of `--where` and `append`.
Of the 200 scripts for old bugs, 180 pass, where 186 did at 6d13babc.

| verdict | scripts |
| --- | --- |
| The bug shows, as it did then. | Seven on the bill or its limits, a lost part that a manifest lists until `sort` runs again, and Spark on an empty partition. |
| It shows, and did not then. | The folder `version=4.10` enters a table's doubles as 4.1, [by design](old-and-new-feeds.md). |
| Its set-up fails, as it did then. | Five. |
| Its set-up is now refused. | Three put numbers and strings in one new column of JSON, and one needs `--all-new`. |
| It ran out of time under load, on both builds. | One, on mending a result of 23,000 parts. Run once more by itself, to see the cause, it passed. |

No build of 0.6.0 was at hand, so five of the passes, which compare with it, show nothing.

## Not covered

- AWS, Glue, Spark as a writer, and any store but the stand-in. `register` met only the checker's own catalog, and only on the laptop.
- Jobs of over 300 MB or 280 workers, and more than one machine. So nothing here checks a speed.
- Delete files, branches, rollbacks, versioned buckets and bad rows under `delete` or `expire`; `--type` to text; and `expire`'s own counts.
- A local `expire` beside other commands, and a restart of the store during a table's commit.
- The bill of a table's commands, `deploy`, `doctor` and the Python package.
- The rules for guessing types and formats, but for the forms of input that the checker makes.
- CI's quick run leaves out the store's restart, and a part of one piece that moves.
