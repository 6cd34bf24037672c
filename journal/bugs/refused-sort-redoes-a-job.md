# A refused `sort` first ran the whole old job again

- **Found by:** an independent tester (a model), who tried to break [the ending of a committed job](committed-job-with-changed-input.md), which brought this bug.
- **How it showed:** A finished result was moved away, and `_job/` stayed. A `sort` of other input to that OUTPUT made the old parts and manifest again, and only then was refused.
- **Cause:** A committed job counted as unfinished whenever its manifest was absent.
- **Fix:** A job that has passed its last check and has no intermediates is finished, and a refused `sort` leaves it alone.
  Another tester (a model) got past that with a clean-up that was cut short, so the same now holds if such a job's manifest is gone.
- **Test:** `a_refused_sort_does_not_make_a_result_again_that_was_moved_away` in `crates/cli/tests/jobs/dead_ends.rs`, seen to fail without either fix.
- **Cost:** Reasoned: one more listing of the job's intermediates before such a refusal.
