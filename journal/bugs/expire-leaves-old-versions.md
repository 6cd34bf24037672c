# `expire` left old versions, and said that none stayed

- **Found by:** an independent tester (a model).
- **How it showed:** In a bucket that it only listed, and in one whose versioning had been suspended, it put a marker on the erased file. Versions that had once been refused were never tried or told of again, and the manual's rights did not cover them all.
- **Cause:** A bucket counted as versioned only once a read or a write had shown a version's id, and only current objects were listed.
- **Fix:** `expire` lists the versions of every folder. A deleted object that still has some is judged like any other, and is told of if it stays. The manual asks for the right on all of a table's folders.
- **Test:** The three tests of old versions, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost:** One more listing of each folder.
