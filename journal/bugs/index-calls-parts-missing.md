# A look-up in many partitions said that a part was lost

- **Found by:** two independent testers (models).
- **How it showed:** In a result with an index, `cat --key` exited 1 if the wanted files lay in `shop=9/` and `shop=10/`.
- **Cause:** The files that were looked up one by one came in key order, and were then searched by path.
- **Fix:** They are sorted as a listing is.
- **Test:** `test_the_index_finds_partitions_whose_folders_do_not_sort_as_their_keys`, in `tests/package/test_look_ups.py`.
- **Cost:** None.
