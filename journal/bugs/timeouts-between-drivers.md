# Workers that ran out of time between two drivers were never judged

- **Found by:** a run of the checker, in `gzip-file-outlasts-a-worker` under a cloud driver.
- **How it showed:** The sort ended with "16 cloud drivers in a row died or ran out of time with no progress", and did not name the file that no worker can read in time. That happened in 3 of 24 trials of seed 0 (measured).
- **Cause:** A driver judged a timeout only if it saw the worker end. A worker that ended after one driver's last look was found ended by the next, which closed its row and started another at once.
  Workers and drivers live equally long, so that one ended at the same moment of a later shift, and so did each after it.
- **Fix:** A driver also judges the timeouts of the last minute that it finds in the records, by the same count of three. Older ones are passed over, since the function's limit may have been raised since.
- **Test:** `workers_that_run_out_of_time_between_drivers_end_a_relay` in `crates/core/src/scheduler/tests/resuming.rs`. The scenario is unchanged, and passed 32 of 32 trials (measured).
- **Cost:** None.
