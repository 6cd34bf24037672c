# A rule that replicated only the intermediates was missed

- **Found by:** the check's developer (a model), who listed it as a limit.
- **How it showed:** With a rule for `OUTPUT/_work/` and no scratch buckets, the job ran, and its intermediates would have been copied.
- **Cause:** The probe lay under `_job/`, and a rule covers a prefix.
- **Fix:** In a versioned bucket that is to hold intermediates, a second probe under `_work/` decides. `clean` deletes one that is left.
- **What is left:** A rule that picks objects by tag is not seen, but intermediates have no tags (reasoned).
- **Test:** `a_rule_that_replicates_only_the_intermediates_is_noticed` in `crates/cli/tests/jobs/buckets.rs`. It was a known issue's test.
- **Cost:** Five more round trips before such a job starts, and one more listing in `clean` of a versioned bucket (reasoned).
