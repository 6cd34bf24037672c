# A Parquet result with no rows listed the type `text`

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): An empty CSV result, sorted again with `--to parquet`, had `text` in its manifest, not `Utf8`.
- **Cause:** With no file there is no profile, and the columns were listed as those of CSV.
- **Fix:** They come from the profile of no rows.
- **Test:** `a_result_with_no_rows_lists_the_types_of_parquet` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost** (reasoned): None.
- It showed two more bugs: [columns that were lost](empty-result-loses-columns.md), and [results that could not be merged](results-with-different-types.md).
