# `append` outlasted `--patience`

- **Found by:** an independent tester (a model).
- **How it showed:** With `--patience 3s`, it still waited for a silent catalog after 150 s. While the store lost the hint, it wrote that 1,800 times
  in 45 s.
- **Cause:** Only the pauses counted as patience, and the hint's loop had none.
- **Fix:** `crates/lake/src/patience.rs` counts the time since the first failure, for all three loops. A request to a catalog may take the patience,
  or 5 s.
- **Test:** `test_the_time_that_a_catalog_is_silent_counts_as_patience` and
  `test_a_store_that_keeps_losing_an_upload_stops_the_command_and_spares_the_table`, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** None.
