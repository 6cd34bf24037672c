# A large split gave up under kills

**Found by** the project's checker, whose `one-large-split-under-kills` failed in about 9% of runs on a busy machine. An independent tester (a model) made it repeat.

**How it showed.** A job on one large gzip file or row group stopped with "16 workers failed at the same piece of work", while spills were still being added.

**Cause.** Each worker decodes from the start as far as the first missing spill. The further that lies, the more of them die on the way, and 16 in a row ended
the job, however quickly they came. The test that once showed this had been changed to kill workers only at their runs.

**Fix.** Once a job has got past a failure, by a new spill or by storing the cell, deaths end it only after 16 at one cell *and* its patience with no progress.
A job whose workers all die still stops after 16. Errors that workers report count as before.

**Wrong guesses.** The first fix was for splits alone. Under kills at 40% of uploads the job then gave up in its merge.

**Tests.** `workers_that_die_on_their_way_to_the_next_spill_do_not_end_the_job` kills more than 20 in a row at their records. It takes the place of the first
test, which killed at half of all uploads and so took a time that had no bound. `deaths_have_all_the_patience_once_the_job_has_got_past_one` has the limit.

**Cost.** A cell that kills every worker can now take `--patience` to say so, on one worker at a time (reasoned).
