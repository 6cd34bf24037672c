# Checking the changed tests

An auditor (a model) that wrote none of them read every change since ddc4e97 that removes or rewrites a test's assertion, limit, workload or seed.
The verdicts are by reading, unless a line says that something was run.

## Changes to tests

| test | change | verdict |
| --- | --- | --- |
| `sim/tests/histories.rs`, a store that ignores If-None-Match | It had to do harm in one history. Now it must do none in 1,000. | Fair: such a store is now refused. The next line keeps the proof that the judge sees that harm. |
| `sim/tests/safeguards.rs`, `so_is_the_outcome` | It looks for "a job ended twice", in place of "a committed part is missing". | A little weaker by itself: that restates the safeguard. Since 0.4.0, `a_cancelled_job_stays_so_only_because_its_outcome_is_created_once` shows a harm to a user again: without the safeguard, a cancelled job stores a result. No test shows the missing part. |
| `sim/src/history/{judge,play}.rs` | A remade cell was excused in whole histories. Now only where its own home was dead, or it is a run after a misread. | Stricter. |
| `sim/src/worker/source.rs` | A simulated merger rejects a misread run. | Fair: the engine's does so by the seal, and `damage.rs` tests that. The family `split` rests on this model. |
| `promises/judge.py`, written once | A second copy needs a failed request for its name. | Stricter. |
| `promises/scenarios/queue.py` | No ticket is excused. | Stricter. |
| `promises/trial.py` | Only an intermediate counts as a write to a scratch bucket. | Stricter. |
| `jobs/queue.rs` | A waiting line must exist. The check for tickets moved to a helper. | Stricter, and the same. |
| `jobs/tables/bad_input.rs` (4d1e3d3) | A file that outlasts its workers leaves the job resumable. | Fair: the value is as exact as before, and `undivided.rs` resumes such a job to a right result. |
| `jobs/tables/bad_input.rs`, very long keys | Moved to `memory.rs`, with the same input. | As strict: it asks for memory, commits nothing, and is resumable. |
| `jobs/undivided.rs` | New, for the test whose kills had been confined to runs. | As strict in what it shows, which is over 16 deaths with no new spill. The random kills of the first test remain in the checker's `one-large-split-under-kills`. |
| `jobs/damage.rs`, `jobs/worker.rs` | Forged blocks carry the seal. | The same faults and assertions. |
| `jobs/packed.rs` | Only uploads that were stored count as runs. | Fair: a refused upload is no run, and the counts are still exact. |
| `jobs/upgrade.rs`, `jobs/side_files.rs` | More versions, commands and files. | Stricter. |
| `core/tests/core/{cuts,golden,input,parsers,samples}.rs` | New formats' checksums and numbers, and a longer message. | As strict. |
| `core/tests/core/rows.rs` | A value may be divided if it is larger than the reach, or fills so many cells. | Fair: that is the new rule, and the reach is drawn at random. At a reach of one cut and no bytes it allows more than the old test did; `together.rs` holds the product's own reach. |
| `core/src/scheduler/patience.rs` | The limit for a full quota is passed in. | As strict: `waiting.rs` holds the default to its old length. |
| `deploy/src/access.rs` | "No output" was no longer tested for a deploy with inputs alone. | **Weaker. Restored** in `tests/interop/test_deploy.py`, since the check has moved to the deployer. |
| `tables/tests/parquet/bad_input.rs` | The memory that is named is read from the error's field. | As strict: 64 MiB for the decoder is the old 512 MiB for the worker. |
| `tables/tests/text/inference.rs` | The JSON string `"1,234"` is no longer text. | Fair: it is now refused, and `text_doubts.rs` tests that for amounts. |
| `tables/tests/text/oracles.rs` | A later byte order mark, and an empty line after an escaped one, are not sound CSV. | Fair: both are now refused, with tests. |
| `tables/tests/text/{limits,sorting}.rs`, `parquet/job.rs`, `local-cloud/tests/store/*`, `engine/src/**/tests.rs` | Messages, helpers and signatures. | As strict. |
| `sim/tests/scheduling.rs`, `links_stay_busy…` | Its floor has one more pass, for reading parts back. In 0.4.0, one repeat was allowed in the last of three passes, where none had been. | The floor is fair. The repeat was **weaker. Restored:** [the scheduler was mended](bugs/needless-theft.md), and only the floor now differs from ddc4e97. |
| `core/tests/core/plans.rs` | A backed-up first pass is shown at 2 GB, in place of 10 GB. | Fair: the plan for 10 GB changed with the read-back, and all four cases remain. |
| `sim/src/store/folder.rs` | Half of the lost parts survive their writer's read-back. | Fair: otherwise no loss would reach the commit. |
| `sim/src/laptop/tests/bill.rs`, `promises/meter.py` | Cancelled jobs are held to 10% in place of 20%. A driver's unanswered requests are excused only in a stall. | Stricter. |
| `promises/judge.py`, the bill | A live `status` may give the bill of any moment while it ran. | Fair, and no other command is affected. Its scenario is not in `--quick`, and its simulated twin is expected to fail. |
| `jobs/read_back.rs` | A known issue became a plain test, which also deletes the workers' records. | Fair: it stands for a writer that was killed, which leaves no receipt. |
| `core/src/commit.rs`, `invoker/lambda.rs`, `http/proxy.rs` | A label has one more field; 413 is final; more proxies. | As strict. |

## The earlier audit

| finding | now |
| --- | --- |
| The family `split` had been deleted. | Back, identical to 6d93100, with 400 standing seeds. |
| Kills had been confined to runs. | See `undivided.rs` above. The checker's scenario passed 5 trials of 5 (measured). |
| Remade cells, second copies and left tickets were excused. | Restored, as above. |
| The test of refusals that a lighter load does not cure had been deleted. | Back, with its old assertion. |
| Nothing metered the real worker. | `tests/interop/test_worker_memory.py` reads the kernel's figure. It peaked at 25 of 32 MiB for fixed-width records, and 39 of 64 MiB for tables (measured). |
| `verify --input` was not tried on 32 MiB functions. | `the_smallest_functions_sort_and_verify` is the first test again. It passes. |
| Two plain seeds failed, and were in no test. | Mended and pinned. |
| The simulator counted each command's workers alone. | It counts those of a job's other drivers too, once they have records. That found [a bug](bugs/creator-leads-beside-successor.md). |
| `--quick` played one variant of each scenario. | It also plays the queue's stalls and slow answers, a dead and a garbled record, and a denied and a deleted bucket. The stalls found [a second cause](bugs/ticket-stays.md) of tickets that stay. |
| The flags' fault did not have to strike. | A full run now needs a flag that was stored under its fault. |
| `--quick` does not require a fault to strike. | Left: one trial can miss by chance, and would fail CI at random. |
| The sweep's late jobs are in no test. | Left: they finish, and no promise is about speed. |
| The sweep and some scenarios use no scratch buckets. | Left: their limits are those of one bucket. The family `scattered` and a third of the checker's trials have 16. |

## A second check

Another auditor (a model) read the first one's own changes to tests, and every removed or rewritten line of a test from da43cea to dcc6441. It ran none of them.

| test | change | verdict |
| --- | --- | --- |
| `jobs/worker.rs`, `interop/test_worker_memory.py` (4e831dd) | The test on 32 MiB functions is back, and the real worker is metered. | Stricter. The first is the old test line for line, and the second fails if it finds no worker. |
| `jobs/packed.rs` (46b138e) | Only uploads with the status 200 count as runs. | Fair. A run that is uploaded twice and refused with 412 no longer shows, but these tests are about which runs exist. |
| `--quick`, `slow-workers-raise-flags`, `interop/test_deploy.py` (1a0287a) | Six more trials; the fault must strike; one more refusal. | Stricter. Seed 0 is still played, and the new turns pick the faults that are named above. |
| `sim/src/history/judge.rs` (f071fed) | Workers of a job's other drivers count. | Stricter. Each command's own workers count as before. |
| `sim/src/worker/mod.rs` (e424090) | A simulated table's summary has its part's CRC. | Fair. It changed the model after failures, but to what the real worker reports, and no rule or seed changed. |
| The tests of 1090363, 29a67a1, 371f6d7 and 231723e | Only additions. | Stricter. |
| The family `split`, the test of refusals, and tickets | Put back. | As strict. The family is drawn as in 6d93100, the test has its old assertion and one more, and no ticket is excused. |
| `promises/judge.py`, written once | A second copy needs a failed request. | Stricter than at ddc4e97, but not the first rule of one write for a name: any injected fault on that name counts, even a slow answer. Fair, since homes allow copies. |
| `jobs/undivided.rs` | Kills at every upload for a while, in place of half of them throughout. | Fair. It has over 20 deaths in a row every time, but never kills a merger. |
| `jobs/read_back.rs` (d5166b1) | The second interrupted driver need not print "To resume". | Fair. That only sets the scene, in which the job may have committed. It must still exit 130, and the later assertions are the same. |
| `jobs/upgrade.rs` (84d4c73) | A known issue became a plain test, and lost its look for a manifest. | Fair. The merge must exit 1 with the exact reason. |
| `interop/test_deploy.py` (02d4e0e) | A deploy must also suspend versioning, and the next must do nothing. | Stricter. |
| `store/copies/disks.rs` (96f905a) | The test's body became a helper, with a second fault. | Stricter. |
| `engine/src/aws/ini.rs` (955107f) | The expected text has no spaces around `=`. | As strict. It has the same keys and values. |
| `promises/scenarios/sanity.py` (eb096d3); dcc6441 | One more forgery; formatting. | Stricter; the same. |

None is weaker. Of the claims below, these have been mended since: [escaped line breaks](bugs/escaped-line-break-in-one-column.md),
[huge keys](bugs/named-memory-too-little.md) and [a failing `credential_process`](bugs/failing-credential-process.md).

## Testers' scripts that do not pass

| script | verdict |
| --- | --- |
| A job takes 8 passes | The program is right. Three runs at a time cannot be merged in fewer, and the script would accept a refusal of a job that finishes with a right result. The limit on passes was reworded, so this is a weaker statement and no fix. |
| A page that needs more memory | The program is right. With the script's pattern changed to allow "to", its control passes and the kind is `limit` (measured). |
| A converted key sorts as text | The program is right. It refuses with both choices named, and `--by k:number` gives the right order (measured). The script crashes on a refusal that it means to accept. |
| More launchers than `--scale-up` | Acceptable. The limit holds, by a refusal that names the value needed. A fleet that could have shared out the starts over time is not served. |

## Claims that something has no fix

| claim | verdict |
| --- | --- |
| A killed driver's last invocations are covered by its lease. | **Not quite.** One that is frozen before its first record is unknown to the next driver, which then passes `--workers` by one. That was 2 of 20,000 simulated histories, such as scattered 5200000087. The promises list it. A fix needs a write before each invocation. |
| A worker that is frozen after its last record, and an invocation that runs twice, cannot be counted. | Agreed. |
| A late write of a killed worker stays until `clean`. | Agreed. It is in no manifest. |
| A wrong `--record-size` cannot be seen. | Agreed: the bytes are sound input either way. |
| Escaped line breaks in one column cannot be seen. | Agreed. A refusal would also stop sound lists of Windows folders. |
| A part that the store keeps damaged, and whose writer is killed before reading it back, is committed. | It had a fix, and has been mended since. |
| One dead name of the input, the result or `_job/` stops a job. | Agreed that it breaks no promise: the error is explicit, and the job resumes. |
| No job starves. | Agreed, by the argument on ranks. |
| A log can be written into another job's input. | Agreed that nothing leads from a file to its readers. |
| Two deploys can still undo each other. | Agreed: IAM has no conditional write. |
| `--keep-together` under `--unique` divides a value with very many duplicates. | It has a fix, at the cost of reading a hot value once in every worker that starts within it. No row is lost. It is rightly a known issue. |
| Huge keys ask for memory twice; a dead connection holds a slot; `gen` waits for one vanishing cell; a `credential_process` with no network; slow elections of the stand-in. | Agreed that each ends in a delay or an explicit error. |

## Found, and left

A worker that keeps no record (`gen`, `verify`, and a sort's listing and probe) gives up its slot as soon as its connection is cut, although it runs on. So
cut connections let more than `--workers` run. Only its timeout bounds such a worker's life, and to wait for that would turn one cut into 15 minutes.
`without_records_a_worker_whose_connection_is_cut_holds_its_slot` is expected to fail, and the simulator's judge counts a command's such workers as one.

In one history of tables (5300000056, when it was found), a job was restarted from elsewhere, and its driver ran one worker too many for 0.15 s.
That [has been mended since](bugs/takeover-of-a-cancelled-job.md). The seed is not pinned, since any change of timing draws its faults anew.
`a_driver_that_takes_over_a_job_as_it_is_cancelled_starts_no_worker` plays that race at ten moments, with `cancel` in place of `--restart`, and allows no worker too many.

## Changes since 0.4.0

A third auditor (a model) that wrote none of them read every removed or rewritten line of a test since dcc6441. It ran only the scenario in the first row.
No seed changed, nor any judge or model of the simulator. So a simulated plain file's summary still has no CRC-32, though the real one now has.

| test | change | verdict |
| --- | --- | --- |
| `promises/scenarios/damage.py`, `worker-misreports-a-result-file` | None, but a plain file's summary got a CRC-32, and the scenario's pattern no longer matched. | **Weaker. Restored,** by this auditor. Its fault struck in 0 of 6 trials, which `--quick` does not notice. With the pattern mended, 2 of 6 committed a manifest with a wrong checksum, since the same change had opened a gap in the proof. With a fix of the proof, all 6 pass (measured). |
| `tables/tests/text/oracles.rs`, `csv` | A body that is not UTF-8 may be refused for compressed bytes. | **A little weaker:** the oracle takes the reader's word, and does not look for the signature itself. The refusal is meant, and `text_may_mention_a_signature_and_a_field_may_hold_one` has two sound cases. The oracle has since been made to look for the signature, by someone else, which nobody has checked. |
| `sim/tests/scheduling.rs`, `links_stay_busy…` | No repeat is allowed. | Stricter. |
| `sim/src/laptop/tests/bill.rs`, `stopping_at_the_limit…` | 5% in place of 12.5%, and two more sizes of job. | Stricter. The first size and all its moments are still played. |
| `tables/tests/text/sorting.rs`, `a_result_is_what_a_stable_sort_gives` | A file that Spark could have written must be refused, and is then sorted with `--quote standard`. | Fair: the data are the same, the test works out by itself which files those are, and no other may be refused. |
| `jobs/text_doubts.rs`, `a_guess_of_quoting_drops_and_joins_no_rows` | Its clear file has `"a#b"` for `"a,b"`. | Fair: the old file is now refused, and gives the old rows with `--quote standard` (measured). `text_signs.rs` tests that refusal. |
| `jobs/floats.rs`, `both_spellings_of_a_key…` | With no `--type`, a column that has both spellings stays text. | Fair: to join them was [a bug](bugs/two-numbers-become-one-double.md). Both cases are exact, and a key with one spelling must still be of doubles. |
| `jobs/memory.rs`, `a_large_note_fits_an_invocation_or_ends_the_job` | Deleted. | Fair: the 10 MB note that had to fail must now sort, verify and merge. |
| `engine/src/invoker/lambda.rs` | A 413 no longer has to end the job. | Fair: that was [the bug](bugs/passing-faults-end-a-job.md), and the answer for each size of task is exact. |
| `engine/src/worker/invocation/tests.rs`, `a_late_worker_deletes_no_part…` | With a cancel and no record of the job, the part must stay. | Fair: that is the fix, and a third case has the old assertion. |
| `interop/test_deploy.py`, a function with another timeout | The write of tags is let through. | Fair: every other change is still refused. |
| `interop/test_deploy.py`, policies for a given role | The locations of the whole policy are checked, in place of the words around it. | Stricter. |
| Expected failures that became plain tests, in `known_issues_{input,text}.rs`, `parquet/known_issues.rs`, `memory.rs`, `test_deploy.py` and `test_credentials.py` | Each case is in a test that must pass, with the same input or the same kind. | Stricter: where a refusal or a right result would do, one of them is now required. The header's case has a harder successor that is expected to fail, and so has that of 0.3.0. |
| `promises/data.py` | Every file's summary has a CRC-32. | As strict: that is what the program now stores. |
| `store/copies/leader.rs` | The lease is renewed with one thread, beside a waiting request. | Stricter. |
| `jobs/{upgrade,lake_tables,text_signs}.rs`, `parquet/notes.rs` | More versions and cases. | Stricter. |
| `jobs/{world,undivided}.rs`, `scheduler/tests.rs`, `store/copies/disks.rs`, `parquet/support.rs` and other unit tests | Helpers and signatures. | As strict. |

### Claims about what remains

| claim | verdict |
| --- | --- |
| [A header of unusual words](bugs/header-of-only-text.md) cannot be told from a row. | True of the bytes, and it is sorted as a row with exit 0 (measured). But **a fix exists:** to ask for `--header` or `--no-header` whenever keys are numbers and all columns are text. It was declined for what it would refuse, so this is a choice and no proof. |
| [A database's `""`](bugs/two-quotes-between-tabs.md) cannot be told from DuckDB's. | The same: true of the bytes, and a refusal was declined because it would stop common files. |
| [A row that equals a header of numbers](bugs/row-equals-header.md) must be refused. | Agreed that it is ambiguous, and nothing is committed (measured). No option lets such a file through, though one could. |
| [Delta's files with no log in sight](bugs/log-out-of-sight.md) look like a sound folder. | Agreed. Hudi's files that were named one by one did not (measured), and [have been mended since](bugs/star-takes-hudi-partition.md). |
| [A result of 0.3.0 that was sorted again](bugs/old-result-joins-folder-values.md) cannot show its folders' spellings. | Agreed. With the first result, `4.10` beside `4.1` is refused with and without its records, and so is `012` beside `12` (measured). |
| [A repair's write that is held up](bugs/late-repair-overwrites-a-part.md) cannot be stopped. | Agreed, while a part keeps its name and its ETag: the store has no other condition for a write. A real attempt narrowed it. |
| [`--restart` must delete the parts](bugs/misread-outcome-deletes-parts.md) of a job whose outcome cannot be read. | **Not shown.** It must get past that outcome, but it could refuse while the job's lease is being renewed, which would leave only a driver that sleeps. Or it could refuse until the user has deleted the parts. Neither was tried. It is rightly a known issue. |
| [A late manifest or part](bugs/late-empty-manifest.md) can stay in an emptied OUTPUT. | Agreed: a write that is on its way cannot be called back, and no wrong result follows from either. |
| [A worker with no record yet](bugs/worker-unknown-to-the-next-driver.md) is unknown to the next driver. | **It has two fixes,** which were declined for their cost in time, by reasoning alone. Agreed that neither makes the limit hard. No data is at risk. |
| [A table's empty result with only its job's record](bugs/empty-result-needs-its-records.md) must be refused. | Agreed: it looks like a new job under a late manifest, and a refusal is the safe side. |
| [A freeze after a worker's last request](bugs/short-freeze-before-the-reply.md) cannot be billed. | Agreed, once its reply has no reader. |
| [A stray folder at an upgraded fleet's first start](bugs/stand-in-upgraded-fleet-takes-strays.md) looks like a sound one. | Agreed: the index has only a count. The case with [several copies](bugs/stand-in-stray-folder-at-an-upgrade.md) has no test. |
| [A star's `_backup_v=1/` beside plain files](bugs/star-takes-hidden-partition.md) cannot be told from a request for it; [named files](bugs/named-files-skip-their-markers.md) are sorted if their folder may not be listed. | Agreed. Both can give rows that were not meant, with exit 0. |
| [Many large zstd files under misreads](bugs/misreads-stop-a-large-split.md), [longer keys after a stop](bugs/named-memory-too-little.md), and [a stopped deploy's alias](bugs/lost-reply-ends-a-deploy.md). | Agreed that each ends in an explicit error or an unused alias. None is shown to have no fix. |

## Changes since 0.5.0

A fourth auditor (a model) that wrote none of them read every removed or rewritten line of a test from d98fffe, which is shortly before 0.5.0, to 366ef5d. No seed or judge changed.

| test | change | verdict |
| --- | --- | --- |
| `tables/tests/text/oracles.rs`, `csv` | A refusal for compressed bytes needs a line that starts with a signature and is not UTF-8. | Stricter, and whatever the reader refuses so has such a line. The property test damages its text with no signature, so only the fuzzer is likely to get there. |
| The harnesses of `jobs`, `local-cloud` and the checker | They pass `--no-sync`. | As strict: that is how one machine ran before, and fleets still sync. The default now syncs, and on one machine it is `tests/interop` that runs it. |
| `interop/test_worker_memory.py`, hung uploads | No longer expected to fail. Its stand-in came to wait for the disk. | **A little weaker. Restored:** it sorts for 40 s, so a slower store means fewer tries at the race. It has `--no-sync` now, and passes (measured). It can pass without the fix, so the unit test is the guard. |
| `parquet/known_issues.rs`, and `a_week_whose_key_is_all_null…` | Two expected failures that demanded a merge of different types are gone. Their successors demand a refusal, and follow its advice. | Fair, but **the merge still fails.** 0.5.0 already named the column and both files, and only the advice is new (measured). That refusal is what [the docs](../docs/reference/types.md) promise, so the old tests asked for a feature. Both their kinds of input are among the new cases. |
| `jobs/together.rs`, duplicates that would fill over 64 files | The expected failure demanded a whole value. Its successor demands a refusal, on the same input. | Fair: the wrong result is gone, and the advice leads to a right one. But a sound job now fails, and no expected failure shows that. `--keep-together` is documented so. |
| `jobs/other_jobs.rs`, an empty result with only its job's record | A plain test, with more commands. | Stricter. A result of 0.5.0 is still refused so, with a way on, and a plain test now demands that. |
| `jobs/other_jobs.rs`, a deletion that is held up | It became a plain test, and is expected to fail again, since [its fix was undone](bugs/late-take-back-stops-a-job.md). | As strict: it is the test of 0.5.0 again, and the bug that the fix brought has a new one. |
| `jobs/choosing.rs`, `a_folder_that_may_be_hidden…` | A hidden folder is sorted alone first, where it was named beside the other input. | Fair: the old line is what a star gives, and is now refused. The error's advice is the new line (measured). |
| `jobs/old_spellings.rs` | A plain test, on a fixture that was made again. | Stricter: it demands the refusal with and without the job's record. What remains is expected to fail. |
| `jobs/floats.rs` | `12E3` for `4.1000000000`; two spellings of a tie for `4.0` and `3`. | Fair: the old values are now accepted, and the test of padding checks their type and order, and the value of the long one. |
| `jobs/upgrade.rs`, `status_gives_no_guess…` | Its set-up also deletes the parts. | As strict: the assertions are the same. |
| `jobs/{dead_ends,remains}.rs` | `--restart` must be refused first, and so must its preview; a refused sort also meets leftovers. | Stricter. |
| `scheduler/tests/waiting.rs`, `deaths_have_all_the_patience…` | A plain test, which calls `follow_passes` itself and demands an end. | Stricter. That the driver calls it is left to `a_job_whose_workers_mostly_die_gets_its_parts_read`. |
| `sim/src/laptop/tests/bill.rs`, a driver killed before its first save | A plain test, in both directions, for reads too, and after a resume. | Stricter. |
| `sim/src/worker/mod.rs` | A plain file's summary has its CRC-32. | Stricter: it is made by the real worker's function. |
| `interop/test_deploy.py`, settings that are held up | A plain test, behind a proxy that gives moto revisions. | Fair: the assertion is the same, and an update with no revision gets through. It rests on that model of Lambda. |
| `interop/test_deploy.py`, a return to the own role | It must be refused with nothing changed, and is then made with `--replace`. | Fair: the later checks are the same or stricter. The input is now named again, so it is the refusal that guards against the bug. |
| Other expected failures that became plain tests, in `jobs/{choosing,floats,misread_records,text_merges,text_signs}.rs` and `test_deploy.py` | The same input or the same kind, mostly with more cases. | As strict or stricter. |
| `jobs/upgrade.rs`, `core/tests/core/samples.rs`, `worker/invocation/tests.rs` and the scheduler's tests | One more version; new fields, and a new argument of zero. | Stricter; the same. |

### Fixes that were taken out again

Each test passed with its fix, and failed with only that fix switched off (measured, once each).

| fix | tests that fail without it |
| --- | --- |
| [`--restart` keeps what may be a commit](bugs/restart-deletes-a-commit.md) | `so_does_a_restart_if_the_job_commits_meanwhile`, `a_commit_whose_record_is_kept_damaged_is_not_published` |
| [A refused claim stays](bugs/late-take-back-stops-a-job.md), which has been undone since | `nor_from_one_that_begins_while_the_deletion_is_held_up` |
| [An empty manifest's job is read](bugs/empty-manifest-names-no-job.md) | `an_empty_result_of_a_table_is_read_with_only_the_record_of_its_job` |
| An empty manifest of 0.5.0 is made again without its job | `an_empty_manifest_is_stored_as_the_version_before_committed_it` |
| [A divided small value fails the job](bugs/duplicates-divide-a-small-value.md) | `a_small_value_that_cannot_be_kept_whole_is_refused` |
| [Four like readings](bugs/sound-input-called-damaged.md) | `two_like_misreads_of_a_short_stretch_do_not_confirm_it` |

### Claims that a bug is none, or has no fix

Each bug's own file has the reasons.

| claim | verdict |
| --- | --- |
| [Over six passes](bugs/more-than-six-passes.md) | Agreed that no bound can hold. It is a weaker statement, and has no test. |
| [A resume under stalled records](bugs/resume-under-stalled-records.md) | Agreed: it is slow, and ends. |
| [A header of only text](bugs/header-of-only-text.md), and [`""` between tabs](bugs/two-quotes-between-tabs.md) | True of the bytes. But **each has a small, safe fix left to try,** a refusal, at the cost of an option for some common files. |
| [A row that equals a header](bugs/row-equals-header.md) | Agreed. |
| [Two old results that were sorted again](bugs/old-result-joins-folder-values.md) | True of the bytes. But **a refusal is left to try,** which would also stop some sound merges. |
| [A repair's write that is held up](bugs/late-repair-overwrites-a-part.md) | Agreed, unless a damaged part is to fail its job. |

## The last changes before 0.6.0

A fifth auditor (a model) that wrote none of them read every removed or rewritten line of a test in 366ef5d, and from there to 3184d20. No seed, judge or scenario of the checker changed.

| test | change | verdict |
| --- | --- | --- |
| `jobs/together.rs`, duplicates that would fill over 64 files | The input that had to be refused must now be sorted, with its value whole. The refusal is tested with 80,000 more duplicates. | Stricter: the refusal's assertions are the same, and an expected failure now shows that this sound job fails. That one takes any failure for the known issue, but its neighbour demands the exact error on the same input. Both were run. |
| `jobs/together.rs`, `as_many_duplicates_of_one_row…` | It has those 80,000 too. | As strict: its input has to lie beyond the bound, which has moved. The old sizes are no longer played. |
| `interop/test_engines.py`, ordered categories | Two plain tests and the expected failure for 1,001 values became one expected failure, with two rows. | Fair, since [the fix was undone](bugs/ordered-categories.md), but **the bug is wider again.** A wrong value is still a real failure. **A little weaker:** the deleted tests also sorted such a column with a row group of nulls, an empty file, folders and a file that lacks it, and sorted its result again. Nothing took over those cases. |
| `jobs/text_signs.rs`, `a_duration_after_a_sample…` | Three more values. | Stricter. |
| `local-cloud/tests/functions/harness.rs` | A fleet gets no `--no-sync`. | As strict: the two options conflict, so the one test with a fleet could not start. It syncs as in 0.5.0, and no other test is affected. So the last section's "fleets still sync" had missed this harness. |
| `jobs/other_jobs.rs`, a deletion that is held up | Expected to fail again. Its twin that met a manifest is gone. | Fair: it is the test from before 6105849, line for line, and both cases are the same deletion now. |
| `jobs/{dead_ends,remains}.rs` | They also try `--dry-run`. | Stricter. |
| `core/src/stage.rs`, `core/tests/core/samples.rs` | A new field. | The same. |

### Known issues and their tests

At 02c5737, each of the README's 35 known issues has a test that is expected to fail, once four were added for stars and durations. Each such test has its line: 40 in Rust and 4 in pytest.
The checker's `live-bill-of-many-workers` belongs to the line on the bill, and is not in `--quick`. These cases within a line have no expected failure of their own:

- A lake table whose log the credentials may not see, and a database's `"#1"` between tabs.
- A local worker that hangs on its disk.
- The bill of a tiny job whose driver was killed. Its test passes since [the first requests are billed](bugs/first-requests-unbilled.md), but those since the last save are still lost.
- More than `--workers` beside a worker that is frozen for long.
- A held-up write of a given role's tags, and a location that was named only to an earlier version.

Two refusals of sound input had no line (measured): a key of codes such as `P1M` and `P2W`, and `a/_work/p/a.csv a/a.csv` typed by hand.

### Three more fixes that were taken out again

All three were switched off in one build, and each test failed at the assertion that is about its own fix (measured).

| fix | test that fails without it |
| --- | --- |
| [Cells from before an outage are dated](bugs/gen-and-verify-take-patience-twice.md), which has been undone since | `without_records_cells_from_before_an_outage_do_not_renew_the_patience`: the run goes on. |
| [A local worker's pulse is watched](bugs/frozen-local-worker-outlasts-patience.md) | `a_frozen_worker_of_gen_is_replaced_after_the_patience`: it waits for over 60 s. |
| [A lease names a driver](bugs/first-requests-unbilled.md) | `a_driver_that_is_killed_with_only_its_lease_stored_makes_the_bill_an_estimate`: the bill is called exact. |
