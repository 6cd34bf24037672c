# Racing appends took one file through two hard links

- **Found by:** an independent tester (a model).
- **How it showed:** Both committed, so its rows were there twice.
- **Cause:** A listing was compared with the taken files by inode, but a batch at its commit only by path.
- **Fix:** Both go by inode.
- **Test:** `test_racing_appends_take_a_file_once_through_its_hard_links` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** A local commit looks at each taken file again.
