# Converted ids that outgrew their padding sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Ids from `001` to `4999` were converted to Parquet, which keeps them as strings. A sort of the result by them gave 099, 100, 1000, 1001, with exit 0, as in 0.5.0.
  The CSV sorts as numbers. `9:00` beside `10:00`, and `9` beside `10` after a first `n/a`, which CSV refuses, passed too.
- **Cause:** [The check for numbers that were kept as text](converted-numbers-sort-as-text.md) sees only the value that made the column text, and the bounds. For the ids those are `001`, `001` and `999`,
  just as for codes of one width. For the others no cause is recorded.
- **Fix:** If a conversion made text of the key unasked, and no sampled bound is a word, the key's type is noted as a guess. Workers then refuse a row group that has no word, and a number or a time that is negative
  or of another width. The verdict is for one row group, so it does not depend on how the input is divided. It needs no new field, and so covers earlier results too (reasoned).
- **Wrong guess:** That a fix needs the conversion to record the widths.
- **Tests:** `converted_ids_that_outgrew_their_padding_are_not_sorted_as_text_unasked`, `converted_hours_of_two_widths_are_not_sorted_as_text_unasked` and
  `converted_numbers_after_a_word_for_a_null_are_not_sorted_as_text_unasked` in `crates/cli/tests/jobs/converted_types.rs` were expected to fail, and now pass.
  `converted_words_and_codes_sort_as_text_with_no_option` and `converted_numbers_that_were_given_the_type_text_sort_as_text` guard sound input.
- **Cost:** The refusal comes in the first pass, and the next command needs `--restart`. Codes that are all digits and have several widths need `:text`, as may those with so few words that a row group has none (reasoned).
  1.2 million rows took 1.7 s of CPU, and 1.5 to 1.6 s with `:text` (measured once, test build, busy machine).
- **Left:** Widths that differ only between row groups pass, unless a cause is recorded and the sampled bounds show them. So do other forms than plain numbers and times after a first `n/a`, such as `$9`.
  `numbers_whose_widths_differ_only_between_row_groups_are_not_sorted_as_text_unasked` and `converted_prices_after_a_word_for_a_null_are_not_sorted_as_text_unasked` are expected to fail.
