# `deploy` called an exposed scratch bucket up to date, and `undeploy` could not delete a versioned one

- **Found by:** an independent tester (a model).
- **How it showed:** After someone had removed its public access block and expiry, or turned versioning on.
- **Cause:** Only the tag and the encryption were compared, and only current objects were deleted.
- **Fix:** The block and the expiry are compared too, where they may be read. The expiry covers old versions. A bucket that is not empty
  after its objects have gone has its versions deleted.
- **Test:** `test_a_changed_scratch_bucket_is_mended_and_can_be_removed` in `tests/interop/test_deploy.py`.
- **Cost:** Two more requests for each bucket (reasoned). The first deploy after the upgrade updates every scratch bucket.
