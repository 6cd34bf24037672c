# `retry_mode = legacy` made the program panic

- **Found by:** an independent tester (a model).
- **How it showed:** Exit 101, as for `max_attempts = 0`.
- **Cause:** The SDK read the AWS CLI's settings for retries, and panics on values that it does not know.
- **Fix:** The loader is given its own settings, and reads none.
- **Test:** `test_settings_for_retries_are_ignored` in `tests/interop/test_credentials.py`.
- **Cost:** None.
