# With one copy, a folder of another fleet was served in silence

- **Found by:** an independent tester (a model).
- **How it showed:** 23 of 40 acknowledged objects gave 404, and 101 of the other fleet's were listed (measured).
- **Cause:** An index compared only counts of changes.
- **Fix:** A shard draws a lineage while it is empty, and its index and witness keep that. On a mismatch it says so, answers 503 and asks
  again. `--declare-lost` empties nothing then, since the odd folder may be the index's.
- **What is left:** A fleet whose folders 0.3.0 or earlier wrote has no lineage
  [until its first start here](stand-in-upgraded-fleet-takes-strays.md).
- **Test:** `a_folder_of_another_fleet_is_not_served_and_harms_no_other_store` in `crates/local-cloud/tests/store/copies/single.rs`.
- **Cost:** Eight more bytes for each shard in the file `versions`.
