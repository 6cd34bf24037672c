# Where many workers were killed, a job stopped as its parts were being read

- **Found by:** an earlier tester's script (a model's), run again.
- **How it showed:** With workers killed after 40% of their writes, both passes ended, and then the job stopped with "16 workers failed at the same piece of work".
  It did so in 4 of 4 runs of 0.4.0 (measured), and could be resumed.
- **Cause:** Deaths have all the patience once a job has got past one. But the reading of parts that have no receipt is a run of its own, whose scheduler did not know that.
- **Fix:** That run looks in the table of attempts for a worker that died in a pass. The table holds earlier drivers' rows too, so this also serves a resume.
  Repairs keep their 16 tries, and so does a tally that the driver can do itself.
- **Wrong guess:** The first fix carried it into every later run. A job whose workers always die then had the whole patience in its repairs, so that
  `a_worker_that_runs_out_of_memory_is_followed_by_a_larger_one` outlasted its limit, and the fix was undone.
- **Tests:** `a_job_whose_workers_mostly_die_gets_its_parts_read` in `crates/sim/src/laptop/tests.rs`, which gave the same error without the fix, and
  `deaths_have_all_the_patience_if_an_earlier_run_got_past_one` in the scheduler.
- **Rerun (measured, on a very busy machine):** With the script's 90 s raised, 5 of 5 jobs finished, in 83 to 87 s, and 0.5.0 stopped as before. One of them took 76 tries to read its parts.
  The script as it is gave no verdict in ten runs, four of a debug build: no job had stopped, but none had ended within its 90 s.
- **Cost (reasoned):** A reading that kills every worker is given up after the patience, in place of 16 tries, if the passes have had a death.
