# `compact` moved rows under a delete that had spared them

- **Found by:** an independent tester (a model).
- **How it showed:** A table had gained a partition. During a compaction, another writer deleted by equality in the new spec, which did not reach the
  old files. After the commit Spark missed a row.
- **Cause:** Deletes were checked against the old files, and the new ones got the sequence number from before the delete.
- **Fix:** The new files are as new as the newest such delete.
- **Test:** `test_a_compaction_moves_no_rows_under_a_delete_of_their_new_partition` in `tests/interop/test_iceberg_manifests.py`.
- **Cost:** None.
