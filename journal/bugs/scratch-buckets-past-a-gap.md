# `undeploy` left every scratch bucket after a missing one

- **Found by:** an independent tester (a model).
- **How it showed:** With one of 16 deleted by hand, `undeploy` said that all was gone, and 13 stayed with their intermediates.
- **Cause:** The search for buckets stopped at the first missing number.
- **Fix:** All 64 possible names are looked at, side by side. Past the number in use, a name that may not be looked at is not ours.
- **Test:** `test_scratch_buckets_past_a_deleted_one_are_found` in `tests/interop/test_deploy.py`.
- **Cost:** At least 64 small requests for each deploy and undeploy (reasoned).
