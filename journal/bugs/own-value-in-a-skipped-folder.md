# `--where` misses a row whose own value passes in a folder that fails (partly open)

- **Found by:** the developers, who [chose the rule](../one-transform.md#a-file-that-has-its-folders-column-too).
- **How it showed** (measured): `dt=1/a.csv` has its own `dt`, and one row there has 2. `--where dt=2` left that row out, with exit 0. So does DuckDB, for CSV and for JSON.
- **Cause:** A row's own value wins over its folder, but a file was skipped by its path.
- **Fix:** If sampled rows have the column themselves, `sort` skips no file by that folder, samples again among all the files, and judges each row by its own value. Each stretch of a large listing takes a sample before it skips a file.
- **Test:** `test_a_row_whose_own_value_passes_is_kept_though_its_folder_does_not`, in `tests/interop/test_where_shortcuts.py`. It replaces a test that asserted the loss. `test_a_rows_own_value_wins_over_its_folder_or_stops_the_job` asserted it too, and now expects that row.
- **Cost:** A feed whose rows repeat their folder's value is read whole: 52 times the bytes for a week of a year (reasoned). Naming the week's folders as INPUT, or in `--include`, avoids that. A damaged file in another folder now stops such a job.

## What is still open

| case | test, which is expected to fail |
| --- | --- |
| No sampled row has the column, and a skipped file does. | `test_so_is_one_whose_column_only_the_skipped_files_have` |
| `append` skips by folders in any case. The file stays new, so a later run can take it. | `test_so_is_one_that_is_appended` |

A row that is read then, and contradicts its folder, is a bad row, and its error names `--no-folder-columns`. So the loss is silent only if every such row is in a skipped file.

- **Tried in vain** (measured): A build that skips no file by a folder below INPUT. It broke 21 other tests of 258. `append` took files that its `--where` had left for a later run, so that run would never get their rows.
  A damaged file or an odd folder in last year's input stopped this week's job. And a week of a year's JSON read 104,000 rows to keep 2,000.
- **Why no cheaper rule is whole** (reasoned): Two inputs can differ only in one record of one skipped file of JSON, and need different answers. A job must read all of every such file to tell them apart, or refuse both, and one is the ordinary feed.

| other rule | why it was not built (reasoned) |
| --- | --- |
| look at each skipped file's header or footer | It does nothing for JSON. It costs a request for each file of the year in every week. |
| let the folder replace the row's value, as DuckDB does | It changes values unasked. |
