# A deploy that could not read the function's variables withdrew the scratch buckets

- **Found by:** an independent tester (a model).
- **How it showed:** Exit 0, with the function still offering buckets that the role could no longer use.
- **Cause:** Lambda answers with `Environment.Error` in place of the variables, which was taken for none.
- **Fix:** `deploy` and `undeploy` stop with that error before any change. [So does `sort`](../what-aws-documents-say.md).
- **Test:** `test_variables_that_cannot_be_read_stop_a_deploy` in `tests/interop/test_deploy.py`.
- **Cost:** Whoever deploys needs `kms:Decrypt` on the key of the variables, if they have one of their own.
