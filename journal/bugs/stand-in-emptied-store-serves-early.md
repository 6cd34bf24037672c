# An emptied store served before its copies were made again

- **Found by:** an independent tester (a model).
- **How it showed:** Of five stores, one returned empty while another was down, and served at once. The other's disk was then replaced, and 22 of 100
  objects were lost (measured).
- **Cause:** The leader vouched when it had no copy to make, and it plans none for an object whose holders are all away.
- **Fix:** An entry names the stores that have lost its copy. Each of those waits while the object has holders, but too few that answer.
- **Test:** `an_emptied_store_waits_for_copies_whose_only_holder_is_away` in `crates/local-cloud/tests/store/copies/repairs.rs`, which failed without it.
- **Cost:** Such a store answers 503 until the other returns, with its disk or empty. Entries have an optional field, `lost_by`.
