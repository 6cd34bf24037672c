# A week whose text key was all null could not be merged

- **Found by:** an independent tester (a model). Version 0.3.0 merged it.
- **How it showed** (measured): The merge was refused, since that result "was sorted by it as a number".
- **Cause:** A key with no value is guessed to be a number, and stored as strings. The check for [numbers that are stored as text](numbers-sort-as-text.md) took that guess for a fact.
- **Fix:** It passes over a result whose profile shows only nulls in that column.
- **Test:** `a_week_whose_key_is_all_null_joins_one_that_has_text` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost:** None.
