# `verify --input` took a filtered row for a bad one

- **Found by:** an independent tester (a model).
- **How it showed:** An input with two filtered rows passed for one that had one filtered row and one bad row.
- **Cause:** A scan reported only the sum.
- **Fix:** It reports the filtered rows, the bad rows and the cut files, and each count is compared.
- **Test:** `verify_tells_bad_rows_from_filtered_ones` in `crates/cli/tests/jobs/bad_row_files.rs`.
- **Cost:** None.
