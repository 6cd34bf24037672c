# A `credential_process` that failed for a second stopped the job

- **Found by:** an independent tester (a model), as what [the wait for a network](refresh-without-a-network.md) left.
- **How it showed:** The process got 8 calls in about a second, and the sort ended with exit 1, whatever the patience (measured).
- **Cause:** Only a failure to connect was waited for. A process does not say why it fails. An STS or SSO that answers 5xx took the same path (by the code).
- **Fix:** A refresh is repeated each second after any failure that the SDK does not call final, for four fifths of the patience. Then the failure is
  passed on at once, with the process's own words, until a refresh succeeds. A session of SSO that has ended and a role that is refused are not waited for.
- **Test:** `test_a_process_that_fails_for_some_seconds_stops_no_job`, which failed without it, and `test_a_process_that_keeps_failing_is_quoted` in
  `tests/interop/test_credentials.py`; the test in `crates/engine/src/aws/source.rs`.
- **Cost** (reasoned): A process whose session has ended in mid-job is reported after 4 minutes by default. Signing in meanwhile lets the job go on.
  A failure at the start is still reported at once.
