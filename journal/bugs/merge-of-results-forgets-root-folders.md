# A merge of results forgets their root folders

- **Found by:** An independent tester (a model).
- **How it showed:** The results of `raw/dt=1` and `raw/dt=2` were merged, and that result with `raw/dt=3`. The older rows had a null `dt`, and `--by dt,u --unique` dropped one of them.
- **Cause:** A manifest kept only the folders above its own job's input.
- **Fix:** In part. A job that reads only results inherits the root folders on which they all agree. `--unique` [refuses a result that lacks a key](json-result-collapses-under-a-new-key.md), so no row is lost.
- **Still open:** Where the results differ, their rows get a null. The merge would have to add a column, which changes what every such merge writes. That was not tried. Merge the results in one job with the new files, or name the column in an option of each first sort.
- **Test:** `test_a_merge_of_results_remembers_their_root_folders` in `tests/interop/test_needed_columns.py`. Its second case is expected to fail.
- **Cost:** None.
