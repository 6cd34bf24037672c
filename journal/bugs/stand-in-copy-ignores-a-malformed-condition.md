# A copy with a malformed condition replaced its target

- **Found by:** an independent tester (a model).
- **How it showed:** CopyObject with a stale ETag in escaped quotes gave 200, and replaced the newer object. PutObject gave 400.
- **Cause:** A header that did not parse counted as absent.
- **Fix:** It gets 400 InvalidArgument. No other condition is parsed by hand.
- **Test:** `a_copy_with_a_malformed_condition_replaces_nothing` in `crates/local-cloud/tests/store/unserved.rs`, which failed without it.
- **Cost:** None.
