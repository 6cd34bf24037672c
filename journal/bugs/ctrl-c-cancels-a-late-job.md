# An early Ctrl-C could cancel its job for good

- **Found by:** an independent tester (a model), in 3 of 3 aimed tries. It came with [the fix for an early `cancel`](early-cancel-leaves-the-job-open.md). 0.9.0 passed those tries.
- **How it showed:** The write of a sort's brief was unanswered for over 10 s, a `wait` started a driver for it, and Ctrl-C came as that driver stored the job. `sort` called the job resumable, but it was cancelled. No work was lost.
- **Cause:** The driver ended its job at any mark, and [Ctrl-C leaves one too](wait-calls-ctrl-c-a-cancel.md). Until that fix it was usually stopped first.
- **Fix:** Every reader of the mark asks who has left it. That of Ctrl-C only stops a driver. A `cancel` writes its own over it, in case the two race.
- **Test:** `such_a_ctrl_c_cancels_no_job_that_is_stored_just_then`, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
