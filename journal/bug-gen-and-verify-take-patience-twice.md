# In an outage, `gen` and `verify` took twice the patience

**Found by** an independent tester (a model).

**How it showed.** With `--patience 30s` both ended after 60 s, and `sort` after 32 s (measured).

**Cause.** Their workers keep no records. The reply in which one gave up also named the cells that it had done before the outage. The scheduler took those for fresh progress, and began the patience again.

**Fix.** Such cells count as done when the worker began to be held up, but no longer ago than a worker's patience. Both commands now end after 30 or 31 s (measured).

**Test.** `without_records_cells_from_before_an_outage_do_not_renew_the_patience` in `crates/core/src/scheduler/tests/waiting.rs`.

**Cost (reasoned).** If one object is refused for all the patience while the same worker stores others, the command can now stop without a second try at it. That takes a patience of 75 s or less.
