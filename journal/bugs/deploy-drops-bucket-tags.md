# `deploy` deleted the tags and lifecycle rules that others had given a scratch bucket

- **Found by:** an independent tester (a model).
- **How it showed:** The first deploy after an upgrade took the tag `cost-centre` off each bucket (measured, on moto).
- **Cause:** S3 replaces the whole set of tags, and of rules.
- **Fix:** A bucket that exists keeps its other rules and tags.
- **Test:** `test_a_mended_scratch_bucket_keeps_the_tags_and_rules_of_others` in `tests/interop/test_deploy.py`.
- **Cost:** Two more requests for a bucket that is mended. Rules that may not be read are still replaced.
