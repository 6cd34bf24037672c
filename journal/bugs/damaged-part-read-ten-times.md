# A damaged part was read ten times before it was made again

- **Found by:** an independent tester (a model).
- **Cause:** One rule told damage in the store from damage on the way, for every object. It is strict because a wrong verdict on a record can end a job.
- **Fix:** Before the commit, two wrong readings that agree are enough for a part. A wrong verdict there costs one new edition. Readings that differ are repeated as before, and so are those of a committed part, which would be written over.
- **Test:** `a_part_that_the_store_keeps_damaged_is_never_written_over_before_the_commit` in `crates/cli/tests/jobs/repairs.rs` counts the reads.
- **Gain:** Reasoned: two downloads of such a part for ten.
