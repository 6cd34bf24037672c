# Ctrl-Z can stop a local `gen` whose keys run out meanwhile (open)

**Found by** an independent tester (a model).

**How it showed.** With a `credential_process`, `--patience 20s` and the driver stopped for 35 s, 4 of 6 runs later said that the store was unavailable. None did with 0.5.0 (measured).

**Cause.** Workers get such keys from the driver: see `bug-prompting-credentials-stop-local-workers.md`. Their wait for a stopped driver counts as an outage of the store, and the retry is
then stopped as in `bug-short-outage-stops-gen.md`.

**What was tried.** With the fix in that entry, 1 of 3 runs still stops (measured).

**Why the lending of keys stays (reasoned).** Without it, a process that prompts breaks every `--local` command. This bug needs a long stop across an expiry, and the same command completes the data.

**Test.** `test_a_local_worker_gets_keys_while_its_driver_is_stopped` in `tests/interop/test_credentials.py` shows the cause, and is expected to fail.
