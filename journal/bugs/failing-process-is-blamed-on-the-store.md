# Local `gen` and `verify` blamed a failing `credential_process` on the store

**Found by** an independent tester (a model).

**How it showed.** With `--patience 60s` they ended with "an upload stalled", where 0.5.0 gave the process's error (measured).

**Cause.** The driver, which lends the keys, tried the process for four fifths of the patience. The worker then did the same with the driver's error, and its requests timed out first.

**Fix.** A worker does not wait again for keys that are lent. Both commands now give the process's error, after 54 and 55 s (measured).

**Test.** `test_a_failing_process_is_quoted_to_a_local_worker` in `tests/interop/test_credentials.py`.

**Cost.** None.

**What is left.** With `--patience 15s` both still say that workers do not reply (measured). A probe's new worker also waits for the driver's keys, so the probes can run out first (reasoned).
No fix was tried. `test_a_process_that_holds_up_probes_is_named` is expected to fail.
