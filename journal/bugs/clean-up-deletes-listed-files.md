# The clean-up deleted files that a table listed

- **Found by:** an independent tester (a model).
- **How it showed:** Two tables of a catalog shared a location, and one's `append` deleted what the other then committed. A compaction's files were
  deleted as a loser's, and committed after a rollback. A tagged snapshot lost its files once `skysort.taken` had been removed.
- **Cause:** A batch was judged by the current snapshot of whichever table the command had last seen.
- **Fix:** Batches and their marks count only for the table whose UUID they have. The winner marks the loser, loads the table again, and only then
  closes the batch; `crates/lake/src/session/clearing.rs` says why that is enough. No folder is deleted that any kept snapshot lists. A table that is
  dropped during a run is no longer created again.
- **Wrong guess:** That the mark alone had closed the race. The loser could look for it just before it was stored.
- **Test:** `test_a_table_leaves_the_files_of_another_in_its_location` and the next two, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** Before it deletes a folder, a command reads the manifests of all kept snapshots.
