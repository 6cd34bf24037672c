# A clone's expiry called its original's live files leftovers

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** `expire` of a clone said that the table's sorts had left files in the original's `data/`. To delete them would have broken the original.
- **Cause:** the message took a committed sort for this table's, though a clone has its original's ids.
- **Fix:** it says what is known: this table does not list the files, they may hold deleted rows, and they may be another table's live files.
- **Test:** `test_a_clone_does_not_call_its_originals_files_its_own_leftovers`, in `tests/interop/test_iceberg_clones.py`.
- **Not chosen:** to leave the folder out. A moved table looks the same, and its erased values would go unnamed. So they still count in `outside_files`.
