# `delete` lost rows to an old delete file

- **Found by:** an independent tester (a model), from Iceberg's specification.
- **How it showed:** Another engine deleted the nulls of a column by equality, and dropped that column. `delete` of one row then left 9 of 18.
- **Cause:** The new file kept the old one's sequence number, to keep its age. So the delete file still reached it, and the column that it now lacked read as null in every row.
- **Fix:** A new file has its commit's sequence number, and [its age is stored apart](../storing-a-rows-age.md).
- **Test:** `test_no_old_delete_by_equality_reaches_a_rewritten_file` in `tests/interop/test_iceberg_ages.py`.
- **Cost:** None.
