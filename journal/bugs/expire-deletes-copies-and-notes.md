# `expire` deleted an operator's copies and notes

- **Found by:** an independent tester (a model).
- **How it showed:** It deleted manifests that were saved in `metadata/saved/`, and in a sort's folder `_README.txt` and `saved/part-*`.
- **Cause:** Names were judged by their last part at any depth, or by their first letter.
- **Fix:** It takes only the very names that a sort or a commit writes.
- **Test:** `test_expire_leaves_copies_and_notes_in_the_tables_folders`, in `tests/interop/test_iceberg_restoring.py`.
- **Cost:** None.
