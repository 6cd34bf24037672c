# A driver that took over a job as it was cancelled ran too many workers

- **Found by:** the simulator (`table` history 5300000056).
- **How it showed (simulated):** A driver resumed a job while a `--restart` from elsewhere ended it, and filled `--workers` beside the last driver's workers. With a plain `cancel`, 16 ran where 8 were allowed.
- **Cause:** It looked for the outcome first, and for the workers afterwards. A clean-up in between deletes their records and closes their rows, though they run on to their next records.
- **Fix:** It looks for the outcome again after the workers. A clean-up follows its outcome, so either the look at the workers was whole, or the job is seen to have ended.
- **Test:** `a_driver_that_takes_over_a_job_as_it_is_cancelled_starts_no_worker` in `crates/sim/src/laptop/tests/limit.rs`.
- **Cost (reasoned):** One read, and its round trip, in each resume.
- **Wrong guess:** That the driver had adopted a worker, and gave its slot away when its record went.
