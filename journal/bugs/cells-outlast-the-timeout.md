# The planner chose cells that no worker could finish in time

**Found by** independent testers (models).

**How it showed.** With a timeout of 4 s it planned one cell of 17 s. Sixteen workers ran out of time, and the error said to resume.

**Cause.** Runs and cells were limited by memory alone.

**Fix.** They are limited to what a worker makes and uploads in two fifths of its timeout, at the planned speed. A `--file-size` that would
take over four fifths is refused with a size that fits. `gen` limits its files by the link likewise.

**Test.** `no_cell_is_planned_that_outlasts_the_time_limit`.

**Cost.** Reasoned: none at the 15 minutes that `deploy` sets. The planner goes by its guess of the link, or by `--worker-link`.
