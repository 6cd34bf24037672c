# Invocations went into a dead connection after a change of network

**Found by** an independent tester (a model).

**How it showed.** The laptop's open connections fell silent while new ones worked. A job of 8 s failed at `--patience 45s`, and took 144 s with the default.

**Cause.** All invocations share an HTTP/2 connection, which was given up only after 80 s with no answer to a ping. Each invocation that went into it held a slot for 60 s.

**Fix.** A connection takes new invocations only if it was made, or had an answer, in the last 2 s. Pings give a dead one up after 30 s. Slots that wait for its replies meanwhile use up no patience.

**What is left.** An invocation that is made within 2 s of the last answer can still go into a connection that has just died, and holds its slot for 60 s. With a patience under that, the job can stop: `an_invocation_that_went_into_a_dead_connection_is_made_again` is expected to fail.

**Tried for that, and not kept.** The patience was renewed while the only workers were a run's first, and none had ever been heard of. That test then passed, but
`another_drivers_silent_workers_use_up_no_patience` failed: a job whose own workers are all silent outlasted its patience (both simulated). A lost invocation looks like a frozen
worker, so with a patience under 60 s either the job stops, or it waits past its patience, or it starts more than `--workers` (reasoned). It stops, says why, and can be resumed.

**Test.** `a_sort_goes_on_when_its_laptop_changes_networks` in `crates/cli/tests/jobs/patience.rs`. The tester's case now takes 36 s (measured once).

**Cost (reasoned).** An invocation after 2 s of quiet pays for a handshake, and a job holds more connections. A link that stalls for over 20 s can lose the replies under way,
which costs a sort nothing but makes `gen` and `verify` repeat that work.
