# A local sort gave up when all its workers were frozen

**Found by** an independent tester (a model).

**How it showed.** With every worker stopped by SIGSTOP, a sort of 300 MB failed at `--patience 30s` with "workers are invoked, but they neither reply nor keep their records".
With the default patience it ended well, but only after 72 s (both measured).

**Cause.** A silent worker holds its slot for 60 s, since on Lambda nothing can end it, and the patience runs meanwhile. The driver can end a local worker, but
[watched its pulse](frozen-local-worker-outlasts-patience.md) only in `gen` and `verify`.

**Fix.** A sort's local worker that misses 10 pulses in a row is killed, which frees its slot. The scheduler is unchanged. The same sort now ends well after 11 to 13 s,
with 1, 2 or 8 workers and a patience of 10 s or more (measured).

**Test.** `a_sort_whose_workers_are_all_frozen_goes_on_with_new_ones` in `crates/cli/tests/jobs/local_workers.rs`. It fails without the fix.

**Cost (reasoned).** A sound process that gets no processor for 10 s, while its driver does, loses the cell under way. The scheduler would mostly have replaced it by then for its missing record.

**What is left.** A patience of 5 s still stops such a sort (measured), and it can be resumed. On Lambda so can any patience under a minute: the scheduler sees the same as after
[a dead connection](dead-lambda-connection.md), and `an_invocation_that_went_into_a_dead_connection_is_made_again` is expected to fail for both.
