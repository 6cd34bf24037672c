# Of two bucket settings that were put together, the stand-in lost one

- **Found by:** an independent tester (a model).
- **How it showed:** Both got 200, and in 237 of 300 buckets one was off (measured).
- **Cause:** The record was read, edited and stored with no condition.
- **Fix:** It is stored under the ETag that was read, and the edit is repeated on a clash.
- **Test:** `settings_that_are_put_together_all_hold` in `crates/local-cloud/tests/store/versions.rs`.
- **Cost:** One more look-up for each setting.
