# Where many workers were killed, a job stopped as its parts were being read

- **Found by:** an earlier tester's script (a model's), run again.
- **How it showed:** With workers killed after 40% of their writes, both passes ended, and then the job stopped with "16 workers failed at the same piece of work".
  It did so in 4 of 4 runs of 0.4.0 (measured), and could be resumed.
- **Cause:** Deaths have all the patience once a job has got past one. But the reading of parts that have no receipt is a run of its own, whose scheduler did not know that.
- **Tried, and undone:** The table of attempts carried that from one run to the next, and 4 of 4 such jobs then finished (measured). But
  `a_worker_that_runs_out_of_memory_is_followed_by_a_larger_one` then outlasted its limit. By the code, a job whose workers always die had the whole patience in its repairs too.
  To carry it only into the reading of parts has not been tried.
- **Test:** `deaths_have_all_the_patience_if_an_earlier_run_got_past_one` in `crates/core/src/scheduler/tests/waiting.rs` is expected to fail.
