# Empty parts could not be made again, or were made again and again

**Found by** an independent tester (a model), in jobs under `--unique` with a hot key.

**How it showed.** With the name of one empty part dead, every resume failed with "made again 5 times and is still damaged". And under kills, each worker began
a long stretch of empty parts anew, until 16 had failed.

**Causes.** An empty part is stored as a *blank* under `_work/`. Its repair was written like a part's, on the ETag of the damaged copy, which the next home does
not have. And after a worker's death the driver looked only for parts, so stored blanks counted as no progress.

**Fix.** A blank is replaced as other intermediates are. After a death the driver also asks whether the first cell with no part is a blank, and if so, the rest.

**Tests.** `an_empty_part_whose_name_has_died_is_made_again` and `empty_parts_that_a_killed_worker_has_stored_are_not_made_again`.

**Cost.** About one more HEAD for each worker that dies in the last pass (reasoned).
