# The printed command refused a large template

- **Found by:** an independent tester (a model).
- **How it showed:** With 20 functions the template has 51,428 bytes, and the AWS CLI takes 51,200 without a bucket.
- **Cause:** The command had no `--s3-bucket`.
- **Fix:** It names the bucket that the worker goes to.
- **Test:** The test of templates in `tests/interop/test_deploy_options.py`.
- **Wrong guess:** That moto could not judge the fix, since it takes `127` in the template's URL for the bucket. An independent checker (a model) made that bucket: 53,481 bytes failed before, and 53,403 pass now.
- **Cost:** None.
