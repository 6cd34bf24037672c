# A part that was written again after its check passed for the checked one

- **Found by:** an independent tester (a model).
- **How it showed:** A part was stored again with its own bytes and label while the outcome was on its way, and the store damaged that copy. `sort` exited 0.
- **Cause:** A receipt named the ETag, which says only what the store has received.
- **Fix:** A receipt also has the time of its check, by the store's clock. A part that a listing dates later is read again, before the outcome and after the manifest. Local files were always told apart by inode and time.
- **What that left:** S3 dates objects in whole seconds, and rounds up. So a second write within about two seconds of the check has the name, size, ETag, CRC, label and date of the first, and a listing gives no version.
  No request but a read tells it from the first, just as none shows decay. skysort never writes over a sound part, so this takes another writer and a store that damages its write.
- **Second fix:** A part is now [a multipart upload](../uploads-that-can-be-revoked.md), whose ETag no PUT or copy has. `test_a_part_that_is_put_again_just_after_its_check_is_checked_again` in `tests/interop/test_late_writes.py` fails with 0.8.0.
- **What remains:** Another program that stores the same bytes and label as an upload of exactly one piece, within those two seconds, at a store that damages it. Every request but a read then answers as for the checked part, so this is decay after the last check.
- **Tried in vain:** Each worker waited two seconds before a check, and its receipt had the time from before that. On the stand-in, which dates an upload by its completion, that caught such a write in 2 runs of 2; without it both committed.
  But S3 dates an upload by its opening. So there one that is opened within those seconds, and completed after the check, still has the part's date, however long the wait. It was undone, since it leaves the case open where it matters.
  It also took a job of 20 MB in files of 200 kB from 1 s to 37 s, and one of 500 partitions from 2 s to 26 s (measured, with the waits in the way of later uploads).
- **Not built:** A listing of each part's uploads after that wait, to abort them, would close it on S3 too. It would guard against a second write that the store damages, and not against the same damage to the first.
  Reading every part once more after the manifest would only move the last check, for a fourth pass (both reasoned).
- **Test:** `a_part_that_is_written_again_after_its_check_is_checked_again` in `crates/cli/tests/jobs/repairs.rs`. The case `upload_again` of the Python test above is expected to fail. Its proxy gives both writes one date, so that a slow machine shows it too.
- **Cost:** Reasoned: 18 bytes in each receipt, and no request.
