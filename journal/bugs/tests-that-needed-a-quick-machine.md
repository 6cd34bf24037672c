# Tests that needed a quick machine

**Found by** a developer (a model), who ran the suites again and again with 32 threads on 8 to 20 cores, which other work kept at a load of 100 to 450.

**How it showed (measured).** Each of 5 whole runs of `jobs` had 1 to 5 failures. The stand-in's suites, `ui` and the unit tests of the engine, the command line and `deploy` had none in 3 or more runs.
No failure was a wrong result.

**Cause and fix.** No product code changed, and no limit, seed or input. A cause is *seen* if a log showed it, and otherwise *reasoned* from the code.

| test in `crates/cli/tests/jobs` | cause | now |
| --- | --- | --- |
| `worker::a_worker_that_runs_out_of_memory…` | Seen: the driver reads the worker's record before it hears of the death, and the repair starts from the smallest size. | The sizes climb from the smallest, once more for each repair in the driver's log, and the last climb is whole. With no repair that is the old assertion. It failed 6 of 24 runs on one core, and now none. |
| `bill::the_cost_limit_holds_when_replies_are_lost` | Seen: the limit is 70% of another run's cost, and a run on a calmer machine finishes within it. | It may finish. The bill must still be true and within the limit, which a job that ignored the limit would not be. |
| `bill::retrieval_from_a_cold_storage_class…` | Reasoned: the seconds of a slow job on warm input cost more than the fee. | It compares the fee alone, which must be none for warm input. |
| `patience::a_resume_that_has_no_worker_of_its_own…` | Reasoned: a slot comes free before the driver's next look at the outcome, and it starts a worker. | New invocations are refused, so only the driver's own look can tell it. The store's log must show no record of a new worker. |
| `commit::a_worker_tallies_and_publishes…` | Reasoned: spare workers look up parts, and every worker looks up the job's records. | It waits for the last pass's workers, and counts each record once. Still under 20. |
| `tables::commands::cat_reads_only_the_files…` | Reasoned: a slow read is made twice, and an earlier one can be logged late. | It counts the files that were read since the command began. A file that is read twice no longer shows. |
| `input_checksums::files_with_parts_of_one_size…` | Reasoned: a slow lookup is made twice, and a stalled download goes on by a range. | It counts each kind of lookup once for a file. A lookup that is repeated no longer shows. |
| `store::uploads_that_always_hang…` | Reasoned: the resume adopts workers whose uploads still hang, and its 3 s run out. | It waits for them to end. |
| `buckets::the_versions_of_a_deleted_result_stay…`, `other_jobs::a_late_write_of_a_removed_job…` | Reasoned: a spare worker stores a part after the test has deleted it, which is a known issue. | They wait for the job's workers. |
| `buckets::known_only_by_old_versions`, `remains::empty_but_for`, and in `other_jobs` `job_under_a_late_manifest`, `a_job_neither_revives…` and both `a_removed_job…` | The same pattern. They did not fail. | The same. |
| `read_back::is_written_over_once_mended` | The expected failure needs a write that can land after the driver has ended. It did not fail. | It waits for the workers before it reads the log. |

**The bill's 5%.** The tests of the bill missed it in 6 of 13 runs beside other tests, with errors of up to 8%. A starved worker is a frozen one, beside which the bill is an estimate.
Three of them by themselves were at most 1.2% amiss. They are unchanged, and `.ci/run` runs `bill::`, `patience::`, `queue::` and `report::` each by itself, which costs about 5 minutes.
So run, `bill::` passed 15 runs of 15, and `patience::` 13 of 13 (measured).

**Wrong guesses.** The time before a worker's first request and after its last looked like an allowance for the bill, but it is 11% to 23% of it.
The first wait for workers also waited for those of a cloud that had been restarted, which are in no log.

**What is left.**

- A plain `cargo test` on a starved machine can still fail a test of the bill. Since then, [the other tests give way to these](../ci-in-minutes.md), and CI no longer runs them by themselves.
- A test gives up on a command after 180 s. `evidence::a_part_that_the_store_keeps_damaged…` took longer in 4 of 13 runs, and `memory::a_run_of_long_keys…` in one. Each takes about 30 s when few tests run beside it.
- In a run by another developer at a load of 200, `commit::a_worker_tallies…` passed the 180 s too, and the job with `--patience 2s` in `queue::a_job_waits_its_turn…` failed. The latter test is unchanged.
- The changed tests were not run against a product with their fixes taken out.
