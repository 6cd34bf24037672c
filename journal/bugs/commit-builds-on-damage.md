# A commit built on a damaged version

- **Found by:** an independent tester (a model).
- **How it showed:** The store flipped a bit of `v2.metadata.json`. Before its writer had mended it, a rival copied the damage into v3, and a column
  was renamed for good. Both exited 0.
- **Cause:** A table's metadata was read with no regard to the store's checksum.
- **Fix:** Versions and manifests are checked by it, where there is one.
- **Test:** `test_no_commit_builds_on_a_damaged_version` in `tests/interop/test_iceberg_commits.py`.
- **Cost:** A HEAD for each that is read.
