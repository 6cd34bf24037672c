# `gen` and `verify` waited 15 minutes for workers that would never reply

**Found by** the developers, who had listed it as a limit. Independent testers (models) showed it on real processes.

**How it showed.** With `--patience 5s`, and workers that vanish or replies that are lost, both commands waited for the function's timeout.

**Cause.** Their workers keep no records, so silence looked the same as a long cell.

**Fix.** After half the patience with no reply, the scheduler sends probes, which are invocations with no work. One reply renews the patience, and five probes without one end the command.

**A way not taken.** Giving up on silence alone would fail a sound `verify --input` of one large gzip file, whose worker says nothing for minutes.

**What is left.** While every slot is in use, probes wait until a worker has taken 1.6 times its expected time. If probes are answered and only one cell's workers keep vanishing, the
command still waits for the timeout, since that is just how a long cell looks.
`without_records_a_cell_whose_workers_all_vanish_ends_the_run_with_the_patience` is expected to fail.

**Tried for that, and not kept.** The run was ended once a cell's second worker had been silent for the patience. That stopped a sound long cell, in
`without_records_a_cell_may_take_until_the_functions_timeout`, and still came too late for the test above (both simulated). The scheduler sees the same events in the two cases until
the long cell replies, so no rule of its own can serve both. Workers would need a way to be heard before they end, and those of `verify` write nothing (reasoned, not built).

**Tests.** `without_records_workers_that_never_reply_end_the_run_with_the_patience` in the scheduler, and `gen_and_verify_end_if_no_worker_replies` in
`crates/cli/tests/jobs/patience.rs`. `gen_waits_for_a_worker_that_takes_longer_than_the_patience` guards the other side.

**Cost (reasoned).** One invocation of 0.3 s for each half of the patience that passes with no reply. Beside an overdue worker, it can be one more than `--workers`.
