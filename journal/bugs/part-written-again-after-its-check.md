# A part that was written again after its check passed for the checked one

- **Found by:** an independent tester (a model).
- **How it showed:** A part was stored again with its own bytes and label while the outcome was on its way, and the store damaged that copy. `sort` exited 0.
- **Cause:** A receipt named the ETag, which says only what the store has received.
- **Fix:** A receipt also has the time of its check, by the store's clock. A part that a listing dates later is read again, before the outcome and after the manifest. Local files were always told apart by inode and time.
- **What remains:** S3 dates objects in whole seconds, and rounds up. So a second write within about two seconds of the check has the name, size, ETag, CRC, label and date of the first, and a listing gives no version.
  No request but a read tells it from the first, just as none shows decay. skysort never writes over a sound part, so this takes another writer and a store that damages its write.
  The tester's case is so quick, and still shows.
- **Not built:** Reading every part once more after the manifest would only move the last check, for a fourth pass. Waiting two seconds before each check would hold up every span, and every small file of a partitioned result (both reasoned).
- **Test:** `a_part_that_is_written_again_after_its_check_is_checked_again` in `crates/cli/tests/jobs/repairs.rs`.
- **Cost:** Reasoned: 18 bytes in each receipt, and no request.
