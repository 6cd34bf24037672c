# In an outage, `gen` and `verify` take twice the patience (open)

**Found by** an independent tester (a model).

**How it showed.** With `--patience 30s` both ended after 60 s, and `sort` after 32 s (measured).

**Cause.** Their workers keep no records. The reply in which one gives up also names the cells that it did before the outage. The scheduler takes those for fresh progress, and begins the patience again.

**A fix that was undone.** Such cells counted as done when the worker began to be held up. Both commands then ended after 30 or 31 s (measured), but `gen` also stopped after outages that it should
have outlasted: see `bug-short-outage-stops-gen.md`. A late error is the lesser bug.

**Test.** `without_records_cells_from_before_an_outage_do_not_renew_the_patience` in `crates/core/src/scheduler/tests/waiting.rs` is expected to fail.
