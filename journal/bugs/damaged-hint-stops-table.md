# A damaged hint was taken for lost commits

- **Found by:** an independent tester (a model).
- **How it showed:** The store turned the hint's 2 into 3, and its writer was killed. Every command was then refused. No release had this.
- **Cause:** The new rule against going back trusted a hint that failed its checksum.
- **Fix:** Such a hint counts as none, and is written again.
- **Test:** `test_a_hint_that_fails_its_checksum_is_mended` in `tests/interop/test_iceberg_commits.py`.
- **Cost:** A HEAD for each reading.
