# An overtaken `append` that died left its folder

- **Found by:** the checker's `append-that-has-lost-is-killed`.
- **How it showed:** `TABLE/data/ID/` stayed for good, in no snapshot.
- **Cause:** The winner deleted the loser's batch, which was the only record of that folder. The loser then wrote there, and died before it could store the batch again.
- **Fix:** The winner first stores an empty `_skysort/lost-ID`, which stays. Each `append` and `compact` ends by deleting the folders that have such a mark. No marked batch is committed. The checker allows the marks.
- **Other option (reasoned, not built):** Deleting each folder that is neither open nor in the list of batches needs no mark. But a table whose property was removed would lose its old snapshots' files.
- **Test:** that scenario, and `test_what_a_loser_writes_once_it_has_been_cleared_away_is_deleted_too` in `tests/interop/test_iceberg_append.py`.
- **Cost:** Two requests a run, or three once a batch has lost, and an empty object for each that has.
