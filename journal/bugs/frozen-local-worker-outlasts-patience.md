# Local `gen` and `verify` waited for a frozen worker, whatever the patience

**Found by** an independent tester (a model).

**How it showed.** With one worker, stopped by SIGSTOP, and `--patience 10s`, `verify` was still at 95% after 150 s (measured).

**Cause.** These workers keep no records, so a frozen one looked like one with a long cell, and each probe was answered by a fresh process. Its slot was freed only a minute after
a generous multiple of its expected time: after 97 s for a `gen` of 1 MB (measured).

**Fix.** A worker process writes an empty line to its driver each second, from a thread of its own. If one that keeps no record is silent for the patience, and for 10 s at least,
the driver kills it, and its work is done again. Time for which the driver itself is stopped does not count. The first case now ends well after 11 s (measured).

**A way not taken.** A pulse from the thread that does the work would also show a hung disk, but a long read of a slow disk would then kill a sound worker (reasoned).

**What is left.** A worker that lives but hangs on its disk, and workers on Lambda: see `bug-gen-and-verify-outlast-patience.md`.

**Test.** `a_frozen_worker_of_gen_is_replaced_after_the_patience` in `crates/cli/tests/jobs/local_workers.rs`.

**Cost (reasoned).** One thread and one byte a second for each process.
