# A store that ignored If-Match could pass off another version of the input

- **Found by:** an independent tester (a model).
- **How it showed:** By reading the code: a read by ETag took whatever came with status 200.
- **Cause:** The ETag of the answer was never looked at.
- **Fix:** It must be the one that was asked for. Otherwise the file has changed.
- **Test:** `a_store_that_ignores_if_match_does_not_pass_off_another_object` in `crates/engine/src/store/s3/tests.rs`.
- **Cost:** A store whose answers have no ETag cannot be read from.
