# The bill missed workers that waited in an outage

- **Found by:** an independent tester (a model).
- **How it showed:** After an outage of OUTPUT and Ctrl-C, `status` gave 23% of the GB-seconds. After workers had timed out in an outage, it gave 63%.
- **Cause:** A worker looks for the outcome after its last record, and could tell of that wait only in OUTPUT. Lambda's word of a timeout was dropped
  unless the driver had timed the worker itself.
- **Fix:** A waiting worker rewrites its last record every 5 s. One that Lambda has timed out is billed for the time limit, whatever record is found
  later.
- **Test:** `workers_that_wait_for_the_outcome_after_their_driver_has_gone_are_billed`, in `crates/sim/src/laptop/relay_tests/outages.rs`, and
  `a_worker_that_lambda_has_timed_out_is_billed_in_full_although_it_was_given_up`.
- **Cost:** Two requests every 5 s for each worker that waits. If its record's bucket is down too, and its driver gone, nothing can tell of the wait.
