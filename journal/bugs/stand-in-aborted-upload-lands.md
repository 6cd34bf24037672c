# On the stand-in, an upload landed after its abort had been answered

- **Found by:** an independent tester (a model).
- **How it showed:** An abort got 204, a HEAD then 404, and the racing completion made the object all the same: 3 times in 20 on one machine, and 2 in 20 on a fleet. Keeping [late parts](part-lands-after-its-job.md) out rests on that abort. No real `cancel` was seen to leave a part.
- **Cause:** A completion looked at the upload's record after its last byte, and entered the object only after a sync and the copies. In a fleet the two names had different owners, so no one change could cover both.
- **Fix:** An upload's record hashes as its object does, and the owner enters the object only if it still has the record, under one lock.
- **What is left:** An upload that 0.9.0 or earlier opened keeps its record where it was, which its id shows. Its completion looks for the record only as it begins.
- **Test:** `an_upload_does_not_land_once_its_abort_has_been_answered` in `crates/local-cloud/tests/store/copies/aborts.rs`, with one copy and with two. It failed at its ninth race without the fix.
- **Cost:** One call fewer for each completion. The records of all uploads of one name lie on one shard.
