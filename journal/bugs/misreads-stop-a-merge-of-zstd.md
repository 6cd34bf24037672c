# Frequent misreads stopped a merge of many large `.dat.zst` files

- **Found by:** a developer (a model), as a limit of the [fix for plain files](misreads-stop-a-large-split.md).
- **How it showed** (measured): With a bit flipped in 30% of downloads, a merge of about 20 files of 3 MB on one worker of 128 MiB stopped after 16 tries.
- **Cause:** Second tries confirmed each stretch of a plain file, but read a compressed one as first tries do. One misread failed the whole split.
- **Fix:** A second try reads such a file over two connections in step. Where they differ, that stretch of 128 KiB is read until two readings agree.
- **Test:** `many_large_files_of_zstd_are_merged_although_downloads_are_often_misread` in `crates/cli/tests/jobs/damage.rs`.
- **Cost** (reasoned): Such a second try downloads its files twice. First tries are unchanged.
