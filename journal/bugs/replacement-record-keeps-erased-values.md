# A replacement's record kept erased values

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** in a table partitioned by customer, one customer was deleted and `expire` named nothing. `_skysort/replacing-ID.json.zst` still had the customer's id.
- **Cause:** the record stays for good, and had the URLs of the replaced files, whose folders name their partitions.
- **Fix:** it has their fingerprints. It only ever asks whether a given file is among them.
- **Still open:** it also has the condition of `--replace`, which later runs need. So a value that is named there outlasts an erasure. `expire` could delete a record whose condition no file satisfies any more; that is not built.
- **Test:** `test_the_record_of_a_replacement_keeps_no_erased_value`, whose second case is an expected failure.
