# The expiry of a copy deleted the original's files

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** `expire` of a clone, or of a copy with rewritten paths, deleted files that the original listed. A file that was imported from a backup made it empty that backup. A former bucket that was gone stopped every `expire`.
- **Cause:** To find former folders, `expire` took for the table's own any folder in which one of its committed sorts lay. A copy has the same UUID and the same ids.
- **Fix:** No deletion is inferred from files' URLs. A folder is noted when the table writes there, or `expire` finds it in a property, with the table's own folder. A further tester showed that a clone notes its original's folder too, so in a folder that the table has left, only the sorts that name it as their home are cleared. One that cannot be listed is named in `unlisted_folders`.
- **Later:** [a clone that still has its original's `write.data.path`](clone-deletes-in-a-shared-folder.md).
- **Test:** `test_the_expiry_of_a_clone_deletes_nothing_of_the_original` and `test_a_former_bucket_that_is_gone_is_named_and_stops_no_erasure`, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** Nothing is deleted in a folder that only an earlier release wrote to. [What stays there is named](earlier-releases-folder-goes-unnamed.md).
