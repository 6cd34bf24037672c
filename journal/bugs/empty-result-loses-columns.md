# A Parquet result with no rows lost its columns when it was sorted again

- **Found by:** a developer (a model), while fixing [its types](empty-result-lists-text.md).
- **How it showed** (measured): The second result's manifest had an empty `schema`.
- **Cause:** A Parquet result's columns come from its input's files, and a result with no rows has none.
- **Fix:** The job takes them from the input's manifest, as `table.columns_of_no_rows`.
- **Test:** `parquet_with_no_rows_keeps_its_columns_when_it_is_sorted_again` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost** (reasoned): Such a manifest lists its columns twice. Of several inputs that all have no rows, the first gives the columns.
