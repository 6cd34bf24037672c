# After an empty file the AWS CLI stalled, or reported an upload that was not stored

- **Found by:** an independent tester (a model).
- **How it showed:** The next upload on the connection waited 20 s. With a crash meanwhile, `aws s3 mv` deleted a file that was nowhere
  else.
- **Cause:** An empty body gets no `100 Continue`, and the CLI then keeps that status line for the next reply.
- **Fix:** Such a reply closes the connection.
- **Test:** `an_empty_upload_that_gets_no_100_continue_ends_its_connection` in `crates/local-cloud/tests/store/unserved.rs`.
- **Cost:** A new connection after each such upload.
