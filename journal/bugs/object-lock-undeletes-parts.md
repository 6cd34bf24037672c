# Under Object Lock, clearing up brought a cancelled job's parts back

- **Found by:** an independent tester (a model).
- **How it showed:** On MinIO, `cancel` and `clean` exited 0 and left the parts current. After `--restart`, `part-*` held 1,200,000
  records of 600,000 (measured).
- **Cause:** Versions and delete markers went in one request. The lock refused the versions, and protects no marker. The stand-in hid
  this, since it refused to delete markers too.
- **Fix:** Markers are deleted only after all the versions that were listed with them. The stand-in lets markers go under a lock.
- **Test:** `locked_parts_of_a_replaced_job_stay_hidden` and `versions_that_cannot_be_deleted_are_counted` in
  `crates/cli/tests/jobs/buckets.rs`.
- **Cost:** One more request for a deletion that has both versions and markers (reasoned).
