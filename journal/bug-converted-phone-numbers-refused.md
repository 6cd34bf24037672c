# Converted phone numbers needed `:text` as a key

- **Found by:** an independent tester (a model), before the release.
- **How it showed** (measured): A column of `+44…` and `+1…` was converted to Parquet. A sort of the result by it was refused, though 0.5.0 took it.
- **Cause:** [The check for numbers that were kept as text](bug-converted-numbers-sort-as-text.md) passed codes only if they had one width.
- **Fix:** It also passes a column whose cause and bounds are all a `+` and 8 to 15 digits. It sorts as text, as in 0.5.0.
- **Tests:** `converted_words_and_codes_sort_as_text_with_no_option` and, for signed amounts that are still refused, `numbers_and_times_that_were_kept_as_text_are_not_sorted_as_text_unasked`,
  in `crates/cli/tests/jobs/converted_types.rs`.
- **Cost** (reasoned): Whole amounts that all have a `+`, and of which those three are that long, pass for phone numbers. The CSV itself sorts such a column as numbers (measured), so the two orders can differ.
