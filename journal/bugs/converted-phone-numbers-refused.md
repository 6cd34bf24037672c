# Converted phone numbers need `:text` as a key (by design)

- **Found by:** an independent tester (a model), before the release.
- **How it shows** (measured): A column of `+44…` and `+1…` is converted to Parquet. A sort of the result by it is refused, though 0.5.0 took it. The error names `--by COLUMN:text`, which gives the order of 0.5.0.
- **Cause:** [The check for numbers that were kept as text](converted-numbers-sort-as-text.md) passes codes only if they have one width.
- **Tried and undone:** To pass a `+` and 8 to 15 digits. That [put signed amounts out of order](signed-amounts-pass-for-phone-numbers.md).
- **Test:** `converted_phone_numbers_of_several_widths_sort_as_text_when_asked` in `crates/cli/tests/jobs/converted_types.rs`.
