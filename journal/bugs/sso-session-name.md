# An `sso-session` whose name has a space was not found

- **Found by:** a developer (a model), while mending the parser of the shared files.
- **How it showed:** With `[sso-session 'my office']`, no request reached SSO (measured). Nor did one if the profile repeated its session's `sso_region`, which
  the AWS CLI allows.
- **Cause:** The SDK's parser passes over such a heading. The session cannot be given another name, since its token is cached under the name's hash.
- **Fix:** The SDK is shown a profile of the older form, whose start URL is the name, and so reads the same file. The SDK's own provider of tokens renews it
  first. Settings that only repeat the session's are dropped.
- **Test:** `test_a_single_sign_on_session_may_have_any_name` in `tests/interop/test_credentials.py`. All six cases failed without it.
- **Cost:** None.
- **Wrong guess:** The SDK's provider of SSO credentials takes any name, but not the profile's `endpoint_url`.
