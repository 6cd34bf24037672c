# A damaged list of an expired snapshot stopped every `expire`

- **Found by:** an independent tester (a model).
- **How it showed:** The error named no way on.
- **Cause:** A missing list is excused, and a damaged one is not, since other writers' files would stay unnamed.
- **Fix:** The error says to restore the file or delete it, and what that leaves.
- **Test:** `test_the_way_on_from_an_expired_snapshots_damaged_list_finishes_the_erasure`, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** None.
