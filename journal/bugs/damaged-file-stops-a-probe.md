# A damaged file stopped `append`, though `--where` ruled its folder out

- **Found by:** an independent tester (a model).
- **How it showed:** With `raw/k=1/` as INPUT and `--where k>1`, one damaged file, or one with another header or type, failed the command. 0.8.0 passed, unless it sampled that file.
- **Cause:** Such files are [read by a probe](inputs-folder-rules-out-rows.md), in case a row has its own value. Its failure was the command's.
- **Fix:** The files of a probe that fails are halved until one fails alone. That stays new and is named, and all others are still read. If one of them has a row that passes, they are all to be taken, and the damage stops the command as it stops a sort.
- **Wrong guess:** That a failed probe could count as one with no rows. One damaged file would hide the passing rows of all the others.
- **A regression:** A misspelt `--by` then failed each file alone, and the command succeeded. A refused sample now leads to probes only if one of three files passes alone.
  And a row that passed, but did not fit the table, counted as damage. An error of one file must now name it, or it is the command's.
- **Limits:** So a folder that has only damaged files still stops the command. After 64 failed probes it fails with the first error.
  As in 0.9.0, a probe passes over bad rows, even one that satisfies the condition, so its file stays new: `test_nor_is_one_passed_over_whose_key_does_not_fit` is expected to fail.
- **Test:** `test_a_faulty_file_that_the_inputs_own_folder_rules_out_stops_nothing_and_leaves_nothing` and the one after it, in `tests/interop/test_iceberg_folders.py`.
- **Cost:** For one damaged file among n, each run has up to 2 log2 n more probes, which read the files about twice more (reasoned). They are in the bill, and each leaves a mark in `_skysort/`.
