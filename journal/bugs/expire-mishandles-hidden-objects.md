# `expire` purged young old versions, and deleted others again and again

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** It removed the versions of bad rows that someone had deleted, at any age and without `--rejected`. Where versions may not be deleted, each run added markers and counted the same files.
- **Cause:** A deleted object counted as old, and was deleted like a current one.
- **Fix:** It has its version's age, and only its versions are deleted.
- **Test:** `test_the_old_version_of_a_young_file_of_bad_rows_stays` and `test_old_versions_that_were_refused_are_told_of_until_they_can_be_deleted`, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** None.
