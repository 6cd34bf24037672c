# Frequent misreads stopped a job, and a rotten file was blamed on the workers

- **Found by:** two independent testers (models).
- **How it showed:** With a bit flipped in 15% of downloads, a one-pass job of 20 files stopped after 16 tries. And `verify` gave the kind `worker` for a file that differed from the store's own checksum.
- **Cause:** A piece that does not fit in memory is checked only at its end, and a misread fails its whole split. A split of ten such pieces was read right one time in five. Nor could a worker tell a misread from damage.
- **Fix:** Once a step has had a failure, its second tries read each stretch until two readings agree. A file that then fails its check is called damaged.
  An earlier result's files of zstd got this [later](misreads-stop-a-merge-of-zstd.md).
- **Test:** `a_split_of_many_files_is_sorted_and_verified_although_downloads_are_often_misread` and `a_file_that_has_rotted_in_the_store_is_called_damaged` in `crates/cli/tests/jobs/damage.rs`, both seen to fail without the fix.
- **Cost:** Reasoned: such a second try downloads its input twice, with one request for each chunk of up to 2 MiB. First tries are unchanged.
