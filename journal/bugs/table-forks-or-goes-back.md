# A folder's versions forked, or went back

- **Found by:** an independent tester (a model).
- **How it showed:** A table was restored without its last version, and `append` set the hint back and committed another. Under
  `write.metadata.delete-after-commit.enabled`, a cached Spark session committed into the gap after versions that skysort had left. Given the path
  that it prints, `append` made a second table inside the first.
- **Cause:** The listing alone decided what was current, and no version was ever deleted.
- **Fix:** A hint that is ahead of the files is refused. Under that property a commit drops nothing from the log, so Spark deletes without a gap.
  A version's path is refused as TABLE, and only the versions
  directly in `metadata/` count. A table with no hint is now an INPUT too.
- **Wrong guess:** That skysort should delete old versions as Spark does. A tester's paused Spark then created a deleted version again, and its commit was
  lost. Now only those go that another writer has dropped from the log.
- **Test:** `test_a_table_does_not_go_back_behind_its_hint` and the next four, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** A sort by columns makes one listing where it made one HEAD.
