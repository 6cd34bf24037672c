# `append` passed over rows that `sort` kept

- **Found by:** an independent tester (a model).
- **How it showed:** With `raw/c=all/` as INPUT and `--where "c='DE'"`, no file was taken, though one that was not sampled had its own `c`, with `DE`.
- **Cause:** A sort reads every file under a folder of INPUT's own path, and a row's own value wins. `append` ruled them out beforehand, on the word of a sample.
- **Fix:** Such files are first sorted as a probe, which is never committed. If it keeps no row, they stay new. Otherwise they are taken, as when the sample shows the column.
- **Wrong guess:** That they could simply join the batch. They would be taken with no rows, and a later run with a wider `--where` would lose them.
- **A regression:** A tester's bad row in such a file failed the probe, whose job then stayed for a day. A probe now passes over bad rows and cut files, and the next command clears one that failed. [Damaged files](damaged-file-stops-a-probe.md) came later.
- **Test:** `test_the_inputs_own_folder_rules_out_no_unsampled_row_that_has_its_own_value` and `test_files_that_the_inputs_own_folder_rules_out_stay_new`, in `tests/interop/test_iceberg_folders.py`.
- **Cost:** Each such run reads those files, as `sort` does, and leaves one mark in `_skysort/`. A probe is not resumed.
