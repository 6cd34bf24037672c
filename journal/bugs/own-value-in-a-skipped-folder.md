# `--where` misses a row whose own value passes in a folder that fails

- **Found by:** the developers, who [chose the rule](../one-transform.md#a-file-that-has-its-folders-column-too).
- **How it showed** (measured): `dt=1/a.csv` has its own `dt`, and one row there has 2. `--where dt=2` left that row out, with exit 0. So does DuckDB, for CSV and for JSON.
- **Cause:** A row's own value wins over its folder, but a file was skipped by its path.
- **Fix:** [A file stays unread only if its header or footer lacks the column](../own-values-and-folders.md), and JSON is searched. `sort` keeps such a row. `append` stops, since it could take that file only whole.
- **Test:** `tests/interop/test_own_values.py`. `test_a_rows_own_value_wins_over_its_folder` expected a refusal where no sampled row had the column, and now expects the rows. `no_stretch_keeps_a_file_that_is_ruled_out_unless_all_are` has CSV in place of JSON, which is always kept now.
- **Cost:** A folder no longer spares JSON from being read, and other files cost a look each. The page above has the figures.
- **What failed:** A first fix went by the sample, and so was right only if sampled rows had the column.
