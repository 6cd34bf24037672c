# An outage shorter than the patience stopped `gen` after the store was back

**Found by** an independent tester (a model).

**How it showed.** After an outage of 80 s with `--patience 90s`, or of 285 s with the default, workers stored more files, and 12 to 17 s later `gen` exited 1 (measured). 0.5.0 finished.

**Cause.** These workers keep no records, so only a reply ends an outage. The fix in `bug-gen-and-verify-take-patience-twice.md` took away the time that the retry had to give one.

**Fix.** That fix is undone. The first case now finishes, 25 s after the store is back (measured once).

**Test.** `without_records_a_retry_after_an_outage_has_time_to_reply` in `crates/core/src/scheduler/tests/waiting.rs`.

**Cost.** The older bug is back.

**What is left.** As in 0.5.0, a retry can be stopped while it works, if the outage ends shortly before the patience does, counted from the last reply that named a cell. The driver would have to list
the step's files or probe the store before it gives up, which was not tried. `without_records_a_retry_has_time_to_reply_though_no_cell_was_done` is expected to fail.
