# A profile's endpoint did not reach STS

- **Found by:** an independent tester (a model).
- **How it showed:** With `role_arn` and `endpoint_url` or `services` in a profile, no request came to that endpoint (measured). With a
  region, the token would have gone to AWS's own STS (reasoned).
- **Cause:** Since the [fix of the order of credentials](web-identity-loses-to-keys.md), the SDK is shown only the settings of the chosen
  source. It makes its clients for STS and SSO from those too.
- **Fix:** It is also shown the chosen profile's `endpoint_url` and `services`, unless configured endpoints are to be ignored.
- **Test:** `test_sts_is_asked_at_the_profiles_endpoint` in `tests/interop/test_credentials.py`.
- **Cost:** None.
