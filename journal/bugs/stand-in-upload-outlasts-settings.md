# An upload that was under way when versioning was enabled destroyed the object

- **Found by:** an independent tester (a model).
- **How it showed:** The old bytes were read as a locked version, and were gone once the slow upload ended (measured).
- **Cause:** A write took the bucket's settings before its body.
- **Fix:** PutObject, CopyObject and CompleteMultipartUpload look again after the last byte, and answer 503 if versioning or the lock has
  changed.
- **What is left:** A setting that is acknowledged between an upload's last byte and its record still misses it (reasoned). S3 does no
  better: its guide asks for 15 minutes between enabling versioning and the next write.
- **Test:** `an_upload_that_began_before_versioning_destroys_no_version` in `crates/local-cloud/tests/store/versions.rs`.
- **Cost:** Such an upload must be sent again.
