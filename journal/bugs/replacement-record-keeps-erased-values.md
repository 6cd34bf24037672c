# A replacement's record kept erased values

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** in a table partitioned by customer, one customer was deleted and `expire` named nothing. `_skysort/replacing-ID.json.zst` still had the customer's id.
- **Cause:** the record stays for good, and had the URLs of the replaced files, whose folders name their partitions.
- **Fix:** it has their fingerprints. It only ever asks whether a given file is among them.
- **The condition** of `--replace` stayed in it too, since later runs need it. `expire` now stores each old record of a closed sort again, with the fingerprints of the condition and of the partitions that it holds of in any kept snapshot.
- **Not chosen:** to delete the record. A repeat could then remove corrected rows, or be refused for every other day.
- **Cost** (reasoned): the `expire` that does so reads the manifests and the list of taken files once more. A record whose partitions cannot be told, such as while some of its files are untaken, [counts against other days](erased-condition-blocks-other-days.md). `--include` gets past that. A fingerprint hides only a value that cannot be guessed.
- **Tests:** `test_the_record_of_a_replacement_keeps_no_erased_value`, `test_the_guard_outlives_the_condition_that_an_expiry_erases` and `test_so_does_that_of_a_refused_one`.
