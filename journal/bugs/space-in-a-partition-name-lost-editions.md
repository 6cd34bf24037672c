# A result could not be mended if a partition's column had a space in its name

- **Found by:** an independent tester (a model).
- **How it showed:** With `--partition-by 'home city'` and a repaired part, no lost part or manifest could be made again, and `clean` reported a loss that there was not.
- **Cause:** A cell's later editions are stored with spaces between their names, and were split at every space.
- **Fix:** Only a space that follows a part's name divides two. The record is unchanged.
- **Test:** `later_editions_keep_the_spaces_in_their_folders` in `crates/core/src/commit.rs`, and the end of `test_a_partitioned_merge_is_made_again` in `tests/interop/test_misread_merges.py`.
- **Cost:** None.
