# Numbered labels were refused as durations

- **Found by:** an independent tester (a model), who tried to break [a fix](durations-in-weeks-or-words.md). It was never released.
- **How it showed** (measured): A key of `01 Mon, 02 Tue`, of `1 Day, 2 Night` or of `2025Y01M` needed `:text`. 0.5.0 sorted each rightly.
- **Cause:** Units had come to match in any case, and one value that read as a duration overrode the rule for labels.
- **Fix:** A duration may be a label if it is a count and one word, or has capitals, a year of four digits or no letters, and starts with a digit. Those count only if they differ in digits or units, or stand beside times. Otherwise they are in order as text.
- **Test:** `numbered_labels_are_not_durations` in `crates/cli/tests/jobs/text_signs.rs`.
- **Rejected** (reasoned): To ask that durations be most of the values. `1 Day` may well be in most rows.
- **Cost** (reasoned): If the sample has only `2 Hours` and `3 Hours`, a later `10 Hours` sorts as text. Labels with two units, such as `1 Week, 2 Month`, still need `:text`.
  Both have since been measured. `a_duration_after_a_sample_of_one_shape_is_not_sorted_as_text_unasked` and `labels_with_two_units_of_time_need_no_option`, in the same file, are expected to fail.
- **Tried for a sample of one shape, and not kept** (measured): To refuse such a key whenever the sample is not the whole input. That stops the late `10 Hours`, but also refuses 1.5 million rows of `1 Day`, `2 Days` and `3 Days`,
  which sort rightly. Workers could tell the two apart only if the job's record had the sampled shape, which changes its format (reasoned).
