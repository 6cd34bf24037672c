# A day's result has nulls where only some of its files had the folder's column

- **Found by:** an independent tester (a model).
- **How it showed:** One file of `raw/dt=1` had `dt` and another did not. That day's result had nulls there, and a merge under `--where dt>=1` dropped those rows with exit 0.
- **Cause:** A folder above INPUT gives no column, and is only remembered. In the merge, the result's own null won over it.
- **Still open.** Naming the column in `--by` or `--select` fills it. `append` has the same nulls, which `delete` then misses.
- **What failed:** d26bdf9e let the folder fill a column that some sampled files have and others lack. A second tester (a model) showed that to be worse, so it was undone.
  Under `ts=2026-01-01/` an optional integer `ts` became JSON text, and `user=alice/raw` gave anonymous rows a user. It also depended on the sample.
- **Tests:** `test_the_folder_of_an_input_fills_a_column_that_only_some_files_have` is expected to fail, and `test_a_folder_above_the_input_changes_no_optional_member` guards the other side. Both are in `tests/interop/test_own_values.py`.
