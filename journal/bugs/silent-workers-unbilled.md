# The bill lacked silent workers, and did not say when it was a guess

- **Found by:** the project's checker and simulator, and an independent tester (a model).
- **How it showed (measured):** `status` gave 54% of the GB-seconds after a worker was frozen until its job had ended. It gave 80% after a worker had run for 53 s without being able to store a record, and its driver had stopped at the cost limit.
- **Cause:** The first worker deleted its own last record, so as to leave nothing behind. The second had only its reply, for which nobody waited any more. Both knew their figures.
- **Fix:** A worker whose record has been over 5 s late stores its line of the bill in a page of its own under `_job/`, when it ends. And each bill says whether all of it was counted:
  `estimated` in the JSON, and "(estimated)" in the text of `sort`, `status` and `report`.
- **Tests:** `workers_that_are_frozen_beyond_the_end_of_their_job_correct_its_bill` (simulated: from 30 to 68% of the truth, to 99%), `workers_that_can_store_no_record_and_outlive_their_driver_are_billed` and
  `a_bill_is_called_an_estimate_unless_all_of_it_was_counted`, in `crates/sim/src/laptop/tests/bill.rs`.
- **Rerun:** The tester's script now gives 100%, and the checker's trial passes (measured, once each).
- **Cost (reasoned):** Up to three reads and writes for such a worker, and one small object that stays. It can land after `sort` has returned.

## What cannot be known

Each of these makes the bill an estimate. The tests are expected to fail.

| what | why nothing shows it | test |
| --- | --- | --- |
| the time of a worker that is silent when `sort` returns | A frozen worker and a dead one have left the same objects and messages, and the freeze is not over yet. To wait would not settle it, since a freeze can last until the function's timeout. `status` is right once the worker has ended. | `the_bill_of_a_sort_that_leaves_frozen_workers_is_true` |
| a freeze after a worker's last write, if its reply is lost | The worker does nothing more that anyone could see. | none of its own |
| a killed driver's requests since its last save | Each save is itself a request. [Its first ones](first-requests-unbilled.md) are in the job's record. | none of its own |
| the first seconds of running workers | A worker has no record until its sources are open, and the store tells a record's age only in whole seconds. Simulated: 73 of at least 132 GB-seconds after 2 s. | `a_live_status_is_true_of_the_gb_seconds` |
| the last writes of a cancelled job's workers | They come after `cancel` has returned. Simulated: 95 to 107%. [A fix was tried](#the-cancelled-job). | `the_bill_of_each_cancelled_job_is_true` |

Of 2,000 billed histories from seed 3170000000, one now misses, by 5.4% too much (simulated). The read-back has made their jobs longer, so that is no measure of this fix, which does not change what `sort` says.
`crates/sim/tests/known_bills.rs` replays the seeds that have ever been named, and allows them no other fault than a miss that is called an estimate.

### The cancelled job

In a trial, every worker that found its job cancelled left its page. All eight jobs of the test were then within 5%. But in each, 6 to 8 pages landed in `_job/`
after `cancel` had returned, up to 0.6 s later (simulated), and a large job's workers learn of it only after up to 10 s. Whoever cancels and then empties OUTPUT would be left with pages that
hold up the next job there, or join its bill (reasoned). `cancel` could wait for the workers that it knows, but not for those that a live driver has started since its last save.
That is worse than a miss of about half a write for each worker in a bill that says that it is estimated, so the trial was not kept.

## `--max-cost`

| what passes it | why | test |
| --- | --- | --- |
| frozen time | A frozen worker cannot keep to its allowance, and nothing can end an invocation but the function's timeout. To reserve that for every worker would take $60 for 2,000 workers of 2 GiB (reasoned). | `frozen_workers_keep_to_the_cost_limit` |
| an invocation that runs twice | It has an allowance that no driver gave out. Having the second delivery stop at its first record was tried and removed: with 70% of invocations repeated, jobs spent 95 to 111% of their limit with it, and 96 to 131% without (simulated, four seeds). | `invocations_that_run_twice_keep_to_the_cost_limit` |

## Faults of scenarios

`cost-limit-while-the-store-stalls@csv-gzip` lifts its stall after 60 s, and expects the limit to have been reached by then. With seed 91000 it has not been, and the job finishes within its limit.
