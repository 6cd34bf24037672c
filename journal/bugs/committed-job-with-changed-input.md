# A committed job that had lost a part could not end once its input had changed

- **Found by:** an independent tester (a model), from the code. It was then shown on the real program.
- **How it showed:** `sort` and `sort --restart` said "a different job". `cancel` and `clean` said that a part did not exist, and kept the intermediates. `status` advised a resume, for ever.
- **Cause:** Only `sort` has workers to make a part again, and it compared the input first, although a committed job seldom needs it.
- **Fix:** A `sort` with the job's own INPUTs, or with `--restart`, finishes a committed job before it reports the difference. If the part cannot be made without input that has changed or gone, it records that in `_job/G.loss-JOB.json`. Then `status` says "failed", and `clean` and `cancel` delete the intermediates. `--restart` ends such a job of an earlier version in the same way.
- **A way not taken:** Revoking the commit and deleting its parts. A sleeping driver could still publish them. So they stay, and a `sort` can still mend the result if the input comes back.
- **Test:** `a_lost_part_is_made_again_although_the_input_has_changed_since_the_commit` and `a_job_that_cannot_make_a_lost_part_again_ends_and_is_cleaned` in `crates/cli/tests/jobs/dead_ends.rs`, both seen to fail without the fix.
- **Cost:** Reasoned: a few more reads before a `sort` is refused, and a new kind of record, which earlier versions pass over.
