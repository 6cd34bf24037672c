# A key that was guessed to be of doubles changed late values

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Under `--by x --to parquet`, `007`, `+44` and the JSON string `"007"` after the sample became 7.0 and 44.0, with exit 0. No release had this.
- **Cause:** The fix for [two spellings of a double](two-spellings-of-a-double.md) recorded its guess as a `--type`, which takes any spelling because a user has vouched for it.
- **Fix:** The guess is among the guesses (`doubles`), and the column is inferred like any other. If it turns out not to be of doubles, in one split or when splits are added up, the job fails and names `:number`.
- **Test:** `a_key_that_was_taken_for_a_double_changes_no_late_value` in `crates/cli/tests/jobs/floats.rs`.
- **Cost** (reasoned): 0.4.0 stored such a column of CSV as strings. Now it needs `:number` for that, since rows are already sorted as doubles when the value is met.
- A second independent tester (a model) met that cost with sound input, which took [another fix](late-whole-number-among-doubles.md).
  The error also said that a lone file "disagrees with the files before it". It no longer does (`a_lone_file_is_not_said_to_disagree_with_others`).
