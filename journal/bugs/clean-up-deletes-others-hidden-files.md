# The clean-up of a local partitioned result deleted other programs' hidden files

- **Found by:** an independent tester (a model).
- **How it showed:** `wait`, `clean` and the same `sort` deleted `.part-JOB-….crc` of Hadoop, an editor's `.swp`, and the temporary file of an rsync that was restoring a part. 0.8.0 did too.
- **Cause:** In the folders of partitions, hidden files were chosen by their prefix alone. A flat result also went by their ending.
- **Fix:** Both ask `is_companion`, which takes only labels and skysort's own temporary files.
- **Test:** `a_clean_up_leaves_other_programs_hidden_files_in_the_folders` in `crates/cli/tests/jobs/partitions.rs`.
- **Cost:** None.
