# Under a web identity, `undeploy` deleted in another account than the AWS CLI's

- **Found by:** an independent tester (a model), who compared 60 settings with version 1.46 of the AWS CLI.
- **How it showed:** With `AWS_WEB_IDENTITY_TOKEN_FILE` set and keys in the default profile, skysort took the keys (measured, on moto). It
  also chose otherwise between keys and a `credential_process`, between `[profile default]` and `[default]`, and passed over `[DEFAULT]`
  and `~/.boto`. It refused indented keys, names with a space, `AWS_SECURITY_TOKEN` and an empty `AWS_REGION`.
- **Cause:** The SDK has its own parser and its own order of sources.
- **Fix:** `aws/ini.rs` reads the files, and `aws/profile.rs` chooses the source in the CLI's order, for each link of a chain of roles.
  The SDK is shown a profile that holds that source alone.
- **What is left:** Of the 60 settings, 55 give the same key, token, region and endpoint, or fail in both (measured). In five the CLI fails and
  skysort works: an empty `AWS_PROFILE` (twice) or `AWS_CA_BUNDLE`, a byte-order mark, and a region that only the `source_profile` has.
  Version 2 of the CLI was not run; its manual gives the same order.
- **Test:** `test_requests_are_signed_as_the_aws_cli_signs_them` (14 of its 19 cases failed before) and
  `test_a_faulty_profile_is_not_passed_over` in `tests/interop/test_credentials.py`.
- **Cost:** A shared file that cannot be parsed now stops a command even if the environment has keys, as it stops the CLI.
