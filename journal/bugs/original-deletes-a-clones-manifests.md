# An expiry deleted the manifests that a clone had written

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. 0.11.0 has it too.
- **How it showed:** a table and its clone shared a `write.metadata.path`. After an `append` to each and the original's `expire`, the clone could not be read.
- **Cause:** any unlisted manifest with the table's UUID and a past sequence number was taken for that of a lost offer.
- **Fix:** outside the table's location, its name must also have the fingerprint of that location. Any other stays, and counts in `outside_files`.
- **Test:** `test_the_original_leaves_the_manifests_that_its_clone_has_written_beside_its_own`, in `tests/interop/test_iceberg_clones.py`.
- **Cost:** the manifests of 0.11.0's lost offers stay in such a folder. A name has 74 random bits, and had 122.
