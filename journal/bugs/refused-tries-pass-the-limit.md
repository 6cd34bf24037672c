# Tries that `--max-cost` refused took a job to twice its limit

- **Found by:** an independent tester (a model).
- **How it showed:** A stopped sort was given 25 times more, as by a scheduler.
- **Cause:** Each try started two drivers, and listed and sampled the input, before it read the bill.
- **Fix:** The laptop reads the bill first, if the command repeats a job that has stopped.
- **What failed:** At first the refusal showed no plan, and so no advice to resume. `max_cost_counts_earlier_runs_of_the_job` caught that.
  Nor did its limit reach drivers that were only silent, as a tester found (`that_of_a_refused_command_reaches_drivers_that_were_silent`).
- **Test:** `a_job_that_has_reached_it_is_refused_with_no_driver_and_no_survey`, in `crates/sim/src/laptop/relay_tests/cost.rs`.
- **Cost:** One more listing for a laptop's sort with a limit. A refused try still costs about $0.00002 (measured), since it must read the store, so
  enough of them pass any limit.
