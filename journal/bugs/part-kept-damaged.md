# A part that the store kept damaged was committed

- **Found by:** an earlier developer (a model).
- **How it showed:** With `--corrupt-object` on the parts, `sort` exited 0 and only `verify` objected.
- **Cause:** The ETag and the CRC say what a store received, and no part was read back.
- **Fix:** A worker reads back each part that it stores in S3, or finds stored with its own label. It writes a damaged one again twice, and then gives no receipt for it. [A part with no receipt is read before the commit](unread-part-commits.md).
- **Test:** `a_part_that_the_store_keeps_damaged_under_a_sound_crc_is_never_committed` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** Reasoned, not measured: one GET of each part, and about 70 s of every link for 10 TB on 2,000 workers, partly beside the merge. [The planner and the simulator count it](read-back-not-counted.md): simulated, 1 TB went from 35 s and $1.01 to 41 s and $1.13.
