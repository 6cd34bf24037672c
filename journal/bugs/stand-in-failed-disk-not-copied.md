# The objects of a store whose disk failed while it ran were never copied again

- **Found by:** an independent tester (a model).
- **How it showed:** One store of five could not open its blobs. When another disk was replaced 75 s later, 16 of 100 objects were lost
  (measured).
- **Cause:** The store still answered, so it counted as a holder. Its failed audit was ignored.
- **Fix:** A store whose audit fails on its disk counts as away.
- **Wrong guess:** That a failed disk cannot list its files. The audit now also reads a byte of 15 blobs, and fails if most reads do. It does
  not look for single bad files.
- **Test:** `what_a_running_store_can_no_longer_read_is_copied` and `so_is_what_it_can_list_and_not_read` in
  `crates/local-cloud/tests/store/copies/disks.rs`.
- **Cost:** 15 small reads a minute on each store (reasoned).
