# A merge of results forgets their root folders

- **Found by:** An independent tester (a model).
- **How it showed:** The results of `raw/dt=1` and `raw/dt=2` were merged, and that result with `raw/dt=3`. The older rows had a null `dt`, and `--by dt,u --unique` dropped one of them.
- **Cause:** A manifest kept only the folders above its own job's input.
- **Fix:** A job that reads only results inherits the root folders on which they all agree. Where results differ, the merge makes a column of those folders, as one sort of all their inputs would. A folder of nulls is remembered too: it was not at first, so that a merge with it forgot the other value.
- **Test:** `test_a_merge_of_results_remembers_their_root_folders` in `tests/interop/test_needed_columns.py`.
- **Cost:** Such a merge has a column more, unless `--drop` names it or it has `--no-folder-columns`.
