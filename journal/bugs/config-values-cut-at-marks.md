# Config files that the AWS CLI takes were refused or misread

- **Found by:** an independent tester (a model).
- **How it showed:** A secret that begins with `#` was emptied, and `sh -c 'a ; b'` was cut. A heading such as `[team #1]`, or `$HOME` in
  `AWS_CONFIG_FILE`, stopped every command.
- **Cause:** Comments were cut from whole lines, here and again by the SDK. The CLI cuts none. Variables in paths were refused.
- **Fix:** A mark in a heading, within quotes or at the front of a value begins no comment, and values are handed to the SDK in a form that it
  leaves whole. Variables in paths are filled in. Two sections under one heading are joined, as in 0.3.0, and `aws_security_token` goes before
  `aws_session_token`, as in the CLI.
- **What is left:** Nothing. An `sso-session` whose name has a space [was mended later](sso-session-name.md).
- **Test:** Six cases of `test_requests_are_signed_as_the_aws_cli_signs_them` in `tests/interop/test_credentials.py`.
- **Cost:** None.
