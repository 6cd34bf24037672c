# A folder of corrections passed for the whole feed

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. 0.11.0 has it too.
- **How it showed:** a day was loaded by `--replace`, and a plain `append` took one of two corrected files. `--replace` with the folder of corrections then removed that file's rows, with exit 0.
- **Cause:** the files of recorded replacements were left out when the command was compared with all that the table had taken.
- **Fix:** if the rows of a replacement whose files it does not name are to go, any named file that was taken since [may be a corrected one](../repeating-a-replacement.md#taken-files-that-no-record-has), and the command is refused.
- **Test:** `test_a_folder_of_corrections_is_not_the_whole_feed_if_a_replacement_brought_the_old_rows`, in `tests/interop/test_iceberg_replacing.py`.
- **Cost:** a second correction of a day from the whole feed needs `--include`, if the first came from another folder.
- **What is left:** the same loss if another engine wrote the old rows, which is an expected failure in `test_iceberg_known_issues.py`.
