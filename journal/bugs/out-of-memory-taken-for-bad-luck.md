# Workers that always ran out of memory were tried again for the whole patience

- **Found by:** `a_worker_that_runs_out_of_memory_is_followed_by_a_larger_one`, which failed in the first timed pass over all tests. Run 400 times on a busy machine, it failed 8 times (measured).
- **How it showed:** The sort had not ended after 180 s. It had invoked about 570 workers in its first 50 s, and each ran out of memory.
- **Cause:** One worker stored the only part just before it died, so the pass ended, and the job had "got past a death". Since
  [an earlier fix](kills-stop-the-reading-of-parts.md), that gives deaths in the reading of parts the whole patience, because they may be bad luck.
- **Fix:** Running out of memory 16 times at one cell is not bad luck, and stops the job, whatever it has got past.
- **Not chosen (reasoned, not built):** To ask that some worker of the passes has survived. A driver that reads a last record before it hears of the death takes that worker for a survivor, so the hang would only be rarer.
- **Wrong guess:** That the busy machine had starved the test. Thirty runs at once on two cores all passed, in under 8 s.
- **Tests:** `running_out_of_memory_again_and_again_is_not_taken_for_bad_luck` in the scheduler, which failed without the fix. The job test allowed the sizes to climb once for the pass and once for each repair.
  The reading of parts is a run of its own too, which the test had never seen end, so it now allows one climb for each such reading in the driver's log.
- **Rerun (measured, on a busy machine):** The job test passed 1,400 runs of 1,400.
