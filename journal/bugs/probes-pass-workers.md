# Probes of `gen` and `verify` can pass `--workers` (open)

**Found by** an independent tester (a model).

**How it showed.** Three invocations ran at once under `--workers 2`, for 0.3 s each time, when workers ran for over half the patience (measured).

**Cause.** Once a worker is overdue, a probe is sent although every slot is in use.

**Why it is left (reasoned, nothing was built).** Without that probe, a command whose workers have all vanished outlasts its patience, which is the worse bug: see `bug-gen-and-verify-outlast-patience.md`.
A slot that is kept free for probes would halve the speed of two workers, and cannot be had with one.

**Test.** `without_records_a_probe_keeps_to_the_limit_on_workers` in `crates/core/src/scheduler/tests/waiting.rs` is expected to fail.

## Probes pile up while a `credential_process` fails

**Found by** an independent tester (a model).

**How it showed.** `gen --local --workers 2 --patience 15s` had 6 worker processes while the process failed, and 7 while it hung. With `--patience 60s` it had 5 (all measured).

**Cause.** A new worker asks the driver for keys before it looks at its task. So each probe waits for the failing process, and the next one needs another worker. There are at most five unanswered ones, and they are idle.

**Why it is left (reasoned, nothing was built).** A probe could do without keys. But beside a process that hangs, the unanswered probes are what ends the command within a short patience; the wait for keys lasts 2 minutes at least.
So that would trade idle processes for a command that outlasts its patience.

**Test.** `test_probes_that_wait_for_keys_do_not_pile_up` in `tests/interop/test_credentials.py` is expected to fail.
