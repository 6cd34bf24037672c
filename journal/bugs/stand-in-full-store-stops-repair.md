# One full store stopped a fleet's repairs

- **Found by:** an independent tester (a model).
- **How it showed:** Of four stores one was full, and another's disk was replaced. That one never served, and after a third disk 28 of 150
  objects were lost (measured).
- **Cause:** A repair always chose the first store that answered, and tried no other.
- **Fix:** It tries the candidates in turn, as an upload does. Each round takes its copies at random, so those that no store can take
  starve no others.
- **Test:** `copies_are_made_again_around_a_store_whose_disk_is_full` in `crates/local-cloud/tests/store/copies/disks.rs`.
- **Cost:** None.
