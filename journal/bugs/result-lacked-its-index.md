# A driver that died just after the manifest left a large result with no index

- **Found by:** an independent tester (a model).
- **How it showed:** Exit 0 and `_SUCCESS`, but each look-up read the whole manifest of 1,500 files.
- **Cause:** The next driver stored the index only if some part was wanting.
- **Fix:** Whoever finds the manifest of a job that is not yet cleaned up stores a missing index.
- **Test:** `test_the_next_driver_stores_the_index` in `tests/interop/test_beside_the_parts.py`.
- **Cost:** A driver that takes over after a manifest of over 1,000 files makes three more reads.
