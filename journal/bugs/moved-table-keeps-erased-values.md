# A moved table left erased values unnamed

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** a table had kept its `write.data.path` or `write.metadata.path` through a move. After `delete`, its own later manifests and another engine's files stayed there. One `expire` counted them, with no path.
- **Cause:** it [counts as a clone](clone-deletes-in-a-shared-folder.md), and only sorts could prove that they were its own.
- **Fix:** a manifest's name now has a fingerprint of the table's location, so its own go. Every `expire` counts the other files of rows or manifests there that no kept snapshot lists, and names the folder.
- **Test:** `test_a_moved_table_erases_its_own_manifests_and_tells_of_other_files_each_time`, in `tests/interop/test_iceberg_clones.py`.
- **Cost:** a true clone counts its original's files there too. Another engine's files must be deleted by hand.
