# The stand-in took operations that it does not serve for a plain PUT or DELETE

- **Found by:** an independent tester (a model).
- **How it showed:** UpdateObjectEncryption replaced the object with the request's XML, DeleteObjectAnnotation deleted it, and DeleteObjects
  ignored a key's ETag. All reported success.
- **Cause:** `s3s` ignores a sub-resource that it does not know, and the bulk delete had no conditions.
- **Fix:** A request is held against the names that are served for its method, and gets 501 otherwise. So do appends and conditions that are
  not served.
- **Test:** `an_operation_that_looks_like_a_plain_one_is_not_taken_for_it` in `crates/local-cloud/tests/store/unserved.rs`.
- **Cost:** None.
