# `--where` compared by the sample, or by each value

- **Found by:** an independent tester (a model).
- **How it showed:** After the sample, `03/15/2026` was filtered out of a column of timestamps, `NA` was lost from one that was stored as strings, and
  `007` equalled `'7'`. `v <> '3.1'` lost `3.10`. `--max-bad-rows` changed the rows, with none bad.
- **Cause:** Each value got a type by itself, within a guess that nothing held the other rows to. Under `--max-bad-rows` that guess was a vote.
- **Fix:** A column has [one binding](../one-binding.md). A late value that is no timestamp or boolean is a bad row.
  Other late text stops the job if it changes a comparison, and `--type`, which no longer needs `--to parquet`, settles it.
- **Test:** `test_late_text_that_changes_the_answer_stops_the_job`, `test_a_late_value_that_is_no_timestamp_is_a_bad_row`,
  `test_a_limit_on_bad_rows_changes_no_comparison`, `test_folders_are_compared_as_they_are_stored`, in `tests/interop/test_columns_where.py`.
- **Cost:** See [one binding](../one-binding.md).
