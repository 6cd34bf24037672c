# Five forms of a `credential_process`'s `Expiration` stopped every command

- **Found by:** an independent tester (a model), beside the AWS CLI, which takes them.
- **How it showed:** ISO 8601 with no separators, no seconds or a decimal comma, RFC 1123, and the output of `date -u` were refused (measured).
- **Cause:** Only RFC 3339 and other spellings of its offset were parsed.
- **Fix:** These are parsed too.
- **Test:** `aws::process::tests::an_expiry_may_have_other_common_forms`.
- **Cost:** None. A time with no zone is still refused.
