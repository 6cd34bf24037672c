# Numbers that a conversion kept as text were later sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): pandas's `to_json` writes 1234567.89 as `1234567.8899999999`. `--to parquet` stored that column as JSON text, and said so. A sort of the result `--by revenue`
  gave 100.25, 1234567.89, 9.5, with exit 0 and no note. `5` beside `9.0` in CSV did the same.
- **Cause:** A sort of a result asked for a type only if the column had been one of that result's keys.
- **Fix:** It also asks if the result's profile says why the column is text, and both that value and the bounds of the sampled row groups are numbers, or timestamps. Words come after digits, so a column
  with words passes. So do codes of one width, which are in order as text. The same mistake let `1,234.5`, `$9` and `05/01/2026` through, which CSV refuses as keys. They are now refused alike.
- **Tests:** `numbers_and_times_that_were_kept_as_text_are_not_sorted_as_text_unasked`, `converted_amounts_and_local_dates_are_refused_as_in_their_text` and, for sound input, `converted_words_and_codes_sort_as_text_with_no_option`, in `crates/cli/tests/jobs/converted_types.rs`.
- **Not changed:** The column is still text, since a double would not keep those digits, and nothing tells pandas's noise from a decimal's real digits. So it merges with a week of doubles only
  if it is converted with `--type revenue=double`, which the error names.
- **Left:** A result that is made from the converted one has no record of the cause. There the column sorts as any strings do. That file has an expected failure for this, and one for pandas's digits.
  [A later fix](converted-padded-ids-sort-as-text.md) deals with ids that outgrew their padding, and with a column whose first value is a word such as `n/a`.
- **Why that fix cannot reach a second result** (measured): `99`, `9.0` and `10` were converted with and without `--type x=text`, and each result was sorted by another column. The two second results have the same parts, byte for byte,
  and the same manifest but for the job's id. So any check would also refuse strings that were asked for. The cause would have to be carried along in the job's record and the manifest, which changes their format.
- **Wrong guess:** That the cause alone is enough. One `00501` among postal codes, or a first `007` among words, is a cause too, and those sort well as text.
- **Cost** (reasoned): A converted column of versions such as `4.10`, or of mostly numbers with a rare `12A`, needs `:text` as a key. The sampled footers are decoded once more for such a key.
