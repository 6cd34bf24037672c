# `wait` called a sort cancelled that Ctrl-C had stopped

- **Found by:** a random history of real processes (50023), in 0.9.0.
- **How it showed:** Ctrl-C came while the write of the brief was unanswered. A `wait` that had seen the brief exited 1 with `cancelled`, though nobody had run `cancel`.
- **Cause:** Such a Ctrl-C leaves the same mark as `cancel`, so that nobody carries out a brief that lands late.
- **Fix:** The mark says who has left it. After a Ctrl-C, `wait` says what it would after any other: there is no job, or how the last one stands. The marks of earlier releases say nothing, and count as a `cancel`'s.
- **Test:** `wait_does_not_call_a_sort_cancelled_that_ctrl_c_stopped_before_its_brief_was_confirmed`, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
