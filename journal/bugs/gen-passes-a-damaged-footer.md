# A repeated `gen` passed Parquet with a damaged footer

- **Found by:** an independent tester (a model).
- **How it showed:** With a bit flipped in a file's statistics, `gen` exited 0, and DuckDB then missed rows.
- **Cause:** It compared the rows' totals, and not the bytes' CRC-32.
- **Fix:** It compares both.
- **Left:** Local Parquet that a worker of another size wrote is held only to its rows, since nothing records its CRC.
- **Test:** `damage_outside_the_rows_of_parquet_is_found`, in `crates/cli/tests/jobs/generated.rs`.
- **Cost:** None.
