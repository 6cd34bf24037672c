# `AWS_DEFAULT_PROFILE` was ignored

- **Found by:** an independent tester (a model).
- **How it showed:** `AWS_DEFAULT_PROFILE=test skysort undeploy` removed the default account's deployment.
- **Cause:** The Rust SDK reads only `AWS_PROFILE`.
- **Fix:** The profile is `--profile`, `AWS_PROFILE` or `AWS_DEFAULT_PROFILE`, in that order, for settings and credentials alike.
- **Wrong guesses and what is left:** botocore puts `AWS_DEFAULT_PROFILE` first when both are set. `AWS_PROFILE` stays first here, so that
  no command that worked changes its account.
- **Test:** `test_either_variable_names_the_profile` in `tests/interop/test_credentials.py`.
- **Cost:** None.
