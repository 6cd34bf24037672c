# skysort could act as another identity than the AWS CLI

- **Found by:** an independent tester (a model).
- **How it showed:** With only `AWS_ACCESS_KEY_ID` set it used the default profile. It ignored an `AWS_PROFILE` that does not exist, beside
  keys in the environment. It put a `credential_process` or a stale token in `config` before the keys in `credentials`.
- **Cause:** The Rust SDK's chain has other rules.
- **Fix:** The first two are refused, as the CLI refuses them. Keys in the credentials file are read from that file alone.
- **Wrong guesses:** Steering the SDK's chain case by case left other cases wrong: see `bug-web-identity-loses-to-keys.md`.
- **Test:** `test_a_slip_in_the_environment_does_not_lead_to_other_keys` and
  `test_keys_in_the_credentials_file_beat_what_the_config_file_has` in `tests/interop/test_credentials.py`.
- **Cost:** None.
