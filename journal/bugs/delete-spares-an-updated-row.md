# `delete` spared a row that another engine had updated

- **Found by:** an independent tester (a model).
- **How it showed:** Spark updated a row by a delete file, in a file that a running `delete` took out whole. That exited 0, and the updated row stayed.
- **Cause:** The commit compared the delete files only of the files that were read.
- **Fix:** A batch is lost if a delete file that is newer than it applies to a file that goes unread. That holds for `--replace` too.
- **Test:** `test_a_delete_fails_if_a_row_is_updated_in_a_file_that_it_takes_out_whole`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** A delete by equality with no partition now stops every such command that it overtakes.
- **Wrong guess:** The first test passed without the fix. Its delete file had no bounds, so it applied to a file that was read, too.
