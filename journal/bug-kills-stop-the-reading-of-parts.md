# Where many workers were killed, a job stopped as its parts were being read

- **Found by:** an earlier tester's script (a model's), run again.
- **How it showed:** With workers killed after 40% of their writes, both passes ended, and then the job stopped with "16 workers failed at the same piece of work".
  It did so in 4 of 4 runs of 0.4.0 (measured), and could be resumed.
- **Cause:** Deaths have all the patience once a job has got past one. But the reading of parts that have no receipt is a run of its own, whose scheduler did not know that.
- **Fix:** The table of attempts carries it from one run of a command to the next.
- **Test:** `deaths_have_all_the_patience_if_an_earlier_run_got_past_one` in `crates/core/src/scheduler/tests/waiting.rs`. It was not run without the fix; its control, with no earlier death, stops as the old code did.
- **Cost:** Reasoned: a reading that kills every worker is given up after the patience, in place of 16 tries, if the job has had other deaths.
