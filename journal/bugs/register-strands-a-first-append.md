# `register` stranded a stopped first `append`

- **Found by:** an independent tester (a model).
- **How it showed:** Every `expire` named the sort as open, and the advised `cancel` did not end it.
- **Cause:** In a catalog, a batch from before the table's creation was taken for another table's.
- **Fix:** It is the table's own if that has moved there from its folder.
- **Test:** `test_a_sort_from_before_the_first_commit_can_be_ended_in_the_catalog`, in `tests/interop/test_iceberg_register.py`.
- **Cost:** None.
