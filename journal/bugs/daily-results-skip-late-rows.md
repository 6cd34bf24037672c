# Daily results were skipped by folders that their rows contradict

- **Found by:** An independent tester (a model).
- **How it showed:** Results in `sorted/dt=4/` and `sorted/dt=5/` had their own column `dt`. `--where dt=4` missed a late row in the second, with exit 0.
- **Cause:** An input of only results was always skipped by its folders, as if all of those were partitions.
- **Fix:** That holds only for a column by which every result is partitioned. Other folders count as they do for raw files.
- **Test:** `test_the_rows_of_daily_results_win_over_the_folders_above_them` in `tests/interop/test_needed_columns.py`.
- **Cost:** Such results are all read, if their rows have the folder's column.
