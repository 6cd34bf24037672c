# A deleted output bucket failed every later `deploy`

- **Found by:** an independent tester (a model).
- **How it showed:** "The specified bucket does not exist", with no bucket named, for an upgrade too.
- **Cause:** Each output in the old policy was asked for its encryption.
- **Fix:** Locations in a bucket that no longer exists are withdrawn, with a note, since anyone may take its name.
- **Test:** `test_a_deleted_bucket_is_withdrawn_from_the_role` in `tests/interop/test_deploy.py`.
- **Cost:** One request for each earlier bucket (reasoned). A bucket that is made again must be named again.
