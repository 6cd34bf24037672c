# A manifest with two partitions of one decimal type was called damaged

- **Found by:** the seeded model of a table, in 4 of 60 fresh histories (measured).
- **How it showed:** Once pyiceberg had written to such a table, `cat` failed with "Two named schema defined for same fullname".
- **Cause:** pyiceberg defines the Avro type `decimal_4_2` anew for each field. Avro allows a name once, and the library holds to that.
- **Fix:** The schema that the library is given has another name for each repeat.
- **Test:** `test_pyiceberg_may_write_two_partitions_of_one_decimal_type` in `tests/interop/test_iceberg_manifests.py`.
- **Cost:** None.
