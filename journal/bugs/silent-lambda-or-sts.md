# A silent Lambda or STS held a command for a quarter of an hour

- **Found by:** an independent tester (a model).
- **How it showed:** With `--patience 5s` it was still running after 75 s, and had printed nothing.
- **Cause:** The patience was looked at only between tries, and one try was three of the SDK's, of 300 s each.
- **Fix:** A lookup of the function has what is left of the patience, between 5 and 30 s. A request to STS or SSO has the patience.
- **Test:** `test_a_silent_service_is_given_up_at_the_patience` in `tests/interop/test_credentials.py`.
- **Cost:** None.
