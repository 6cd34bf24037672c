# The printed command refused a large template

- **Found by:** an independent tester (a model).
- **How it showed:** With 20 functions the template has 51,428 bytes, and the AWS CLI takes 51,200 without a bucket.
- **Cause:** The command had no `--s3-bucket`.
- **Fix:** It names the bucket that the worker goes to.
- **Test:** The test of templates in `tests/interop/test_deploy_options.py`.
- **Not shown:** The finder's script cannot judge the fix. The AWS CLI uploads the template, but moto takes `127` in its URL for the bucket.
- **Cost:** None.
