# Under `--unique`, `clean` could not store a lost manifest again

- **Found by:** a developer (a model).
- **How it showed:** If a cell had kept no rows and dropped some that had a null key or were converted, `clean` called a sound result damaged.
- **Cause:** Only that cell's blank had their number and their checksum as written, and the clean-up deletes blanks. So the manifest came out with another `dropped` or `dropped_nulls`, and not as it was committed.
- **Fix:** The record of the commit has both.
- **What remains:** The records of earlier releases lack them, so `clean` still cannot store such a manifest of theirs. `so_does_one_of_0_8_0` in `crates/cli/tests/jobs/upgrade.rs` is expected to fail.
- **Test:** `test_clean_stores_the_lost_manifest_though_an_empty_cell_dropped_nulls` in `tests/interop/test_known_issues.py`.
