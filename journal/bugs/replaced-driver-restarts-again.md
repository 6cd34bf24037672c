# A replaced driver of `sort --restart` cancelled its successor's job

- **Found by:** an independent tester (a model).
- **How it showed:** The first driver was cut off, and came back after the standby had begun the job. The command exited 1 with "was cancelled".
- **Cause:** It went on with `--restart` before it had heard that it had lost the duty.
- **Fix:** After it has found the job to replace, a driver checks that it still has its brief and the duty.
- **Test:** `a_driver_that_has_been_replaced_does_not_restart_its_successors_job`, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
- **Cost:** One more round trip for a restart.
