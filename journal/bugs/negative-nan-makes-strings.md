# DuckDB's `-nan` and `.0353` made strings of a column of doubles

- **Found by:** an independent tester (a model).
- **How it showed** (measured): DuckDB writes 0/0 to CSV as `-nan`. `--to parquet` stored the column as strings, a later sort by it gave 0.5, 10.0, 9.0, and a merge with another week was refused.
  A `DECIMAL(4,4)`, written `.0353`, became strings too.
- **Cause:** The test for a double took NaN only without a sign, and no fraction without a whole part, though keys take both.
- **Fix:** It takes both. As with padding, a column must keep to one spelling, so `.5` beside `0.25` is still text.
- **Test:** `a_negative_nan_and_a_fraction_alone_are_doubles` in `crates/cli/tests/jobs/converted_types.rs`.
- **Cost** (measured, with 0.5.0): A result in which an earlier version stored such a column as strings merges with a new one only if that is converted with `--type COLUMN=text`,
  or both with `--type COLUMN=double`. The error names both, and both work, also for a key. `a_week_of_fractions_as_strings_merges_with_doubles_as_the_error_says` follows its first advice.
  Profiles have two more bits. Those of earlier results lack them, and are read as before.
