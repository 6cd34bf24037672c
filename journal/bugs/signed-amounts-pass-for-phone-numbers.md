# Converted amounts with a `+` passed for phone numbers

- **Found by:** an independent tester (a model). It came with [an exception for phone numbers](converted-phone-numbers-refused.md), and is in no release.
- **How it showed** (measured): `--to parquet` kept `+1000000000`, `+90000000` and `+100000000` as text. A sort of the result by them put `+90000000` last, with exit 0.
- **Cause:** A `+` and 8 to 15 digits was taken for a phone number. Nothing tells one from an amount.
- **Fix:** The exception is gone. Such a key is refused, and the error names `:number` and `:text`.
- **Test:** `numbers_and_times_that_were_kept_as_text_are_not_sorted_as_text_unasked` in `crates/cli/tests/jobs/converted_types.rs`.
- **Cost** (measured): Converted phone numbers of several widths need `--by COLUMN:text`.
