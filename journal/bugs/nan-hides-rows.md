# One NaN hid a file's rows from DataFusion

Found by an independent tester (a model). A query with a range found 119,999 rows in the input, and none in the result. The row group
with the NaN had no bounds, which is legal. DataFusion takes a file's bounds from the row groups that have some, and skipped the file.

If a chunk has values and no bounds, the footer is now written again without that column's bounds in any row group. Counts of nulls and
page indexes stay. The test is `a_column_has_bounds_in_all_of_a_files_row_groups_or_in_none`, and the case was run again with DataFusion.

Cost, reasoned: in such a file, no reader can skip row groups by that column.
