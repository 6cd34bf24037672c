# A late worker deleted parts of a result that was being moved

- **Found by:** an independent tester (a model).
- **How it showed:** After exit 0, `aws s3 mv --recursive` moved `_job/` and the manifest first. A straggler that ended then deleted every part that it had written or tried to write, so they were gone from both places.
- **Cause:** The worker took "no job record and no manifest" for an OUTPUT that had been emptied.
- **Fix:** Absence is no evidence. A worker deletes parts only if its job has its record and a cancel or a failure for its outcome, or if another job's record has taken the place of its own. It still deletes its intermediates.
- **A way not taken:** Deleting only the parts that the worker has created itself. Those can be committed too, while it is frozen.
- **Test:** `a_late_worker_deletes_no_part_for_the_lack_of_records` in `crates/engine/src/worker/invocation/tests.rs`. It was seen to fail without the fix.
- **Cost:** Reasoned: if OUTPUT is emptied under a running job, and no other job has begun there, late parts stay. `sort` and `clean` name them.
