# `--format parquet` panicked on an input with no bytes

**Found by** an independent tester (a model).

**How it showed.** Exit 101, on an empty result or on files of 0 bytes.

**Cause.** Parquet's inference expects a sample, and was called with none.

**Fix.** Such an input is refused as it is for CSV: its columns are unknown.

**Test.** `an_input_without_bytes_is_no_parquet` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost.** None.
