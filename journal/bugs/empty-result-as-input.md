# A table's result with no rows could not be sorted again

- **Found by:** an independent tester (a model), with the [panic on such input](empty-input-as-parquet.md).
- **How it showed** (measured): As the only INPUT, it was refused because its columns were unknown.
- **Cause:** Such a result has no parts, and the table was inferred only from files.
- **Fix:** If no file holds a byte, the table comes from that result's manifest (`infer_empty`).
- **Test:** `a_table_with_no_rows_can_be_sorted_again` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost:** None.
