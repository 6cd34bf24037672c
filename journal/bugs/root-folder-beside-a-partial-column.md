# A day's result has nulls where only some of its files had the folder's column

- **Found by:** an independent tester (a model).
- **How it showed:** One file of `raw/dt=1` had `dt` and another did not. That day's result had nulls there, and a merge under `--where dt>=1` dropped those rows with exit 0.
- **Cause:** A folder above INPUT gives no column, and is only remembered. In the merge, the result's own null won over it.
- **Fix:** If some sampled files have that column and others lack it, the folder fills it, as one below INPUT would. For JSON that becomes Parquet, records count.
- **Test:** `test_the_folder_of_an_input_fills_a_column_that_only_some_files_have` in `tests/interop/test_own_values.py`.
- **Cost:** The sampled starts are looked at once more for each such folder. No request is added.
- **Still open:** The sample may miss the odd file. Naming the column in `--by` or `--select` fills it anyway. Filling every column that has a root folder's name was reasoned, not built: a folder such as `dt=latest` could change the type of a column that no file lacks.
