# Object Lock on MinIO was reported as an outage

- **Found by:** an independent tester (a model).
- **How it showed:** The command waited out its patience, and advised to run it again.
- **Cause:** Each key's error in a bulk delete was tried again unless it was `AccessDenied`. MinIO says `InvalidRequest`.
- **Fix:** Errors that no further try can mend are refusals, with the store's words. A refusal to delete the probe that names Object Lock also counts
  as a lock, for credentials that may not see an object's retention.
- **Test:** `a_key_that_can_never_be_deleted_is_refused_with_the_stores_reason` in `crates/engine/src/store/s3/tests.rs`.
- **Limits:** No test hides a retention, so that second rule has not been seen at work.
- **Cost:** None.
