# Rows that delete files had taken were counted again

- **Found by:** independent testers (models).
- **How it showed:** beside Spark's delete files, `delete` of a partition and `append --replace` reported 5 rows as `removed` where 2 left. `sort TABLE --where` reported 5 rows as `filtered` from a table of 2.
- **Cause:** a file that goes unread, and a row group that is skipped, were counted by their stored rows.
- **Fix:** a skipped row group's deleted rows count as `deleted`. For unread files the command applies their delete files itself, with the reader that `cat` has. Adding up the delete files' rows would be wrong, since one row can be deleted twice, and a delete by equality may match any number.
- **Tests:** `tests/interop/test_iceberg_other_writers.py`. A test of `--replace` had expected the wrong count, and now expects the right one.
- **Cost:** for each unread file that has deletes, the command's own machine reads its footer, its delete files, and the columns that deletes by equality name. Not measured.
- **Left:** if such a file is missing or cannot be read, it is still removed, and a note says that the count includes deleted rows.
