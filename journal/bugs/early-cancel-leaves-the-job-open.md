# A `cancel` just before the job was stored could leave it open

- **Found by:** an independent tester (a model), in 9 of 32 aimed tries. 0.8.0 and 0.9.0 have it.
- **How it showed:** `cancel` exited 0 and `sort` said that it was cancelled, but `status` called the job unfinished. The same `sort` then committed it with no `--restart`.
- **Cause:** The driver stores the job, finds the mark of `cancel`, and begins to store the outcome. Its brief is gone too, so it was stopped, which dropped that write. Nobody else read the mark.
- **Fix:** A cloud driver that is stopped gets 4 s to finish the steps from its claim to that outcome. It may die, or its claim may land later still. So any driver that finds a job with no session
  looks for the mark of the relay that began it, and ends the job if that is there. A driver saves a session only after such a look, and `cancel` looks for the job after its mark, so one of the two always finds the other.
- **The same mistake elsewhere:** A `--restart` that came right after such a `cancel` took the late job for a colleague's, joined it, and exited 1 with `cancelled`. It now replaces that job.
- **Wrong guess:** That it was enough not to interrupt those steps.
- **Limits:** If the first driver does not live to end the job, `status` calls it unfinished until a `sort`, `resume` or `cancel` has. It cannot commit.
  `status_calls_it_cancelled_until_then` is expected to fail. `status` could read the mark too, but would then tell of an outcome that `clean` and `wait` do not find.
- **Test:** `a_job_that_is_stored_just_after_its_cancel_gets_its_outcome` and the two after it, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
- **Cost:** One read for a driver that joins a job with no session. A driver may leave up to 4 s later (reasoned).
