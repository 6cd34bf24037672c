# A shell ran the `credential_process`, so skysort could act as another identity than the AWS CLI

- **Found by:** an independent tester (a model).
- **How it showed:** For `helper …?role=ops&account=staging` the helper got the URL up to the `&`, and skysort went on in its default account. An `Expiration` that ends in
  `+0000` stopped every command (measured).
- **Cause:** The SDK gives the line to `sh -c`, and takes only RFC 3339. The CLI splits it into words.
- **Fix:** skysort splits it as the CLI does, runs it and reads its answer. The SDK still assumes any roles.
- **Test:** The case `no shell for a command` in `tests/interop/test_credentials.py`, which failed without it, and the tests in `crates/engine/src/aws/process.rs`.
- **Cost:** A line with pipes or variables, which the CLI could not run either, must now be wrapped in `sh -c '…'`. A program under `~/` is still found.
