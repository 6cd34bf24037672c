# `deploy` called a versioned scratch bucket up to date

- **Found by:** an independent tester (a model), in the code.
- **How it showed:** After someone had turned versioning on, `deploy` changed nothing (measured, on moto). Deleted intermediates are then
  billed until they expire as old versions (reasoned).
- **Cause:** Versioning was not compared.
- **Fix:** `deploy` suspends it. By S3's guide, new objects then have the version `null`, which a plain delete removes. If that is refused,
  it says so and goes on, since jobs still work.
- **Test:** `test_a_changed_scratch_bucket_is_mended_and_can_be_removed` and `test_versioning_that_may_not_be_suspended_stops_no_deploy` in
  `tests/interop/test_deploy.py`.
- **Cost:** One more request for each bucket (reasoned), and two optional permissions.
