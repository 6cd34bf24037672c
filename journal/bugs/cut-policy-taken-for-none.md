# A cut answer from IAM withdrew every earlier location

- **Found by:** looking for the cause of the cut listing elsewhere.
- **How it showed:** `deploy --output` wrote a policy with that location alone, and exited 0.
- **Cause:** That of the cut listing: the SDK's reader takes a syntax error for the end of the document.
- **Fix:** The clients for IAM and STS, and every client for S3, check that the XML is whole.
- **Test:** `test_a_policy_that_is_cut_short_is_not_taken_for_none` in `tests/interop/test_deploy.py`.
- **Cost:** None.
