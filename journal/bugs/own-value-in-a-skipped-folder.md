# `--where` misses a row whose own value passes in a folder that fails (open)

- **Found by:** the developers, who [chose the rule](../one-transform.md#a-file-that-has-its-folders-column-too).
- **How it showed** (measured): `dt=1/a.csv` has its own `dt`, and one row there has 2. `--where dt=2` leaves that row out, with exit 0. So does DuckDB, for CSV and for JSON.
- **Cause:** A row's own value wins over its folder, but a file is skipped by its path.
- **Tried in vain** (measured): A build that skips no file by a folder below INPUT. It mends the expected failure, and broke 21 other tests of 258. `append` took files that its `--where` had left for a later run, so that run would never get their rows.
  A damaged file or an odd folder in last year's input stopped this week's job. And a week of a year's JSON read 104,000 rows to keep 2,000.
- **Why no cheaper rule is whole** (reasoned): Two inputs can differ only in one record of one skipped file of JSON, and need different answers. A job must read all of every such file to tell them apart, or refuse both, and one is the ordinary feed.

| other rule | why it was not built (reasoned) |
| --- | --- |
| read the skipped files only if the sample has the column itself | The rows would depend on the sample again. Every result of text with partitions has that column, and would be read whole. |
| look at each skipped file's header or footer | It does nothing for JSON. It costs a request for each file of the year in every week, and a file that only repeats its folder must still be read. |
| let the folder replace the row's value, as DuckDB does | It changes values unasked. |

- **What is there:** A row that is read and contradicts its folder is a bad row, and its error names `--no-folder-columns`. So the loss is silent only if every such row is in a skipped file.
- **Test:** `test_a_row_whose_own_value_passes_is_kept_though_its_folder_does_not` in `tests/interop/test_columns_known_issues.py` is expected to fail.
