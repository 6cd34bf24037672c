# `compact --unique-by` moved equal keys, in two commits

- **Found by:** an earlier trial as a user, and a review of the code (both by models).
- **How it showed:** With `--unique-by` on a column that does not lead the table's order, equal keys came in that column's order afterwards. A stop between its two commits left the duplicates gone and the files unsorted.
- **Cause:** One batch sorted the rows by that column and was committed. A second sorted them back, with nothing left to tell their former order.
- **Fix:** [Two drafts find the numbers of the rows that stay](../storing-a-rows-age.md#duplicates-by-another-column), and one compaction writes those.
- **Test:** `test_duplicates_by_another_column_go_in_one_commit_that_moves_no_row` in `tests/interop/test_iceberg_ages.py`. It replaces the expected failure in `test_known_issues.py`.
- **Cost (reasoned):** Three jobs for two, but only one reads and writes every column.
- **Wrong guess:** That the second draft of a killed command could wait a day to be cleared away, since it holds only row numbers. The checker of the promises met its file after an erasure. It now ends with the first.
