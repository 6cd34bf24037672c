# `cancel` deleted the files of a restored table

- **Found by:** an independent tester (a model).
- **How it showed:** A backup caught a sort's early records. After a restore the sort looked unfinished, `expire --dry-run` advised `cancel`, and that deleted 17 of the table's 19 files.
- **Cause:** `expire` had deleted all that `cancel` took for a commit.
- **Fix:** `cancel` asks the table about an open sort, and refuses one that the table has closed and that has no outcome. `_checksums.json` shows a commit to every command. A dry run leaves committed sorts out.
- **Test:** `test_a_sort_whose_early_records_are_restored_cannot_be_cancelled`, in `tests/interop/test_iceberg_restoring.py`.
- **Cost:** None.
