# Converted ids that outgrew their padding sort as text (not fixed)

- **Found by:** an independent tester (a model).
- **How it shows** (measured): Ids from `001` to `4999` are converted to Parquet, which keeps them as strings. A sort of the result by them gives 099, 100, 1000, 1001, with exit 0, as in 0.5.0.
  The CSV sorts as numbers. `9:00` beside `10:00`, which CSV refuses, passes too.
- **Cause:** [The check for numbers that were kept as text](bug-converted-numbers-sort-as-text.md) sees only the value that made the column text, and the bounds. Here those are `001`, `001` and `999`,
  just as for codes of one width. It does not look for times of day.
- **Ways that were weighed** (reasoned; none was built):
  - The strings' total length would show a second width, but a result's footers do not have it. It would also refuse `10001-1234` among postal codes, which sort well as text.
  - The sampled rows are only the first few, and there are none if the first row group is large. Growing ids are all short there.
  - A fix needs the conversion to record whether all of a column's values are numbers, and their widths. That changes the profile, and does not help earlier results.
- **Way round:** `--by id:number`. Pad hours to two digits before converting.
- **Tests:** `converted_ids_that_outgrew_their_padding_are_not_sorted_as_text_unasked` and `converted_hours_of_two_widths_are_not_sorted_as_text_unasked` in
  `crates/cli/tests/jobs/converted_types.rs` are expected to fail.
