# With one copy, an empty or old disk could go unnoticed

- **Found by:** an independent tester (a model).
- **How it showed:** After the witness's disk was replaced, the first store returned empty and gave 404. An old disk with enough
  unacknowledged changes passed for newer than its successor.
- **Cause:** An index asked only the shards that it lists to report, and not the one that it witnesses. A store that was declared lost
  counted on from the last acknowledged change.
- **Fix:** The witnessed shard is asked too. A lost store counts on from 2³² further.
- **Test:** `a_witness_with_a_new_disk_learns_how_far_an_idle_store_has_got` and `a_disk_that_was_declared_lost_is_behind_whatever_it_holds`
  in `crates/local-cloud/tests/store/copies/single.rs`.
- **Cost:** None.
