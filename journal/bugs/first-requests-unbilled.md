# The bill lacked a killed driver's first requests

- **Found by:** the project's checker and simulator. A review of the promises (by a model) found that the bill did not always say so.
- **How it showed:** 52 of 55 requests, and 87% after two early kills (measured). And by the code, a later driver that was killed with its lease stored, but no session, left a bill that was called exact.
- **Cause:** A driver's own requests were only in its session, which it can save only once the job has a record. And only sessions and workers' records were taken as signs of a driver.
- **Fix:** The job's record says what its creator had used by then, and that counts until the creator has saved a session. A driver that is named by the lease, and has no session, makes the
  bill an estimate. The next driver writes over the lease, so it keeps such names in its own session. Both fields have defaults.
- **Tests:** `the_requests_of_a_driver_that_is_killed_before_its_first_save_are_billed`, which was an expected failure, and
  `a_driver_that_is_killed_with_only_its_lease_stored_makes_the_bill_an_estimate`, in `crates/sim/src/laptop/tests/bill.rs`.
- **Cost:** About 130 bytes in the job's record, and no request (reasoned).

## Still open

A driver's requests since its last save are still lost with it. The bill then says that it is estimated, with one exception: a resume that stops before its first write, because it is killed,
interrupted or refused at its `--max-cost`. It must read to find its job, and until it writes, the store is exactly as if it had never run. An earlier write would narrow that gap, but could not close it.
The bill is an estimate anyway if the driver before it was killed, or left workers running.
`a_resume_that_is_killed_before_its_first_write_makes_the_bill_an_estimate` is expected to fail.
