# Workers seldom lived to the end of a long split

- **Found by:** the project's checker, in `one-large-split-under-kills` on a very busy machine.
- **How it showed (measured):** With workers killed after 15% of their writes, one row group was not sorted in 150 s. About 60 workers had died at it, nearly all before their first new spill.
- **Cause:** Each must decode from the start, which took over 20 s. Its record's period came from the other splits, which took under a second. So it wrote over 20 records on the way, which 3% survive (reasoned).
- **Fix:** The period also follows the longest life of the workers that have died at that cell. After a life of 28 s it is nearly 5 s, and about half survive (reasoned).
- **Test:** `a_cell_that_has_outlasted_the_guess_gets_its_records_less_often` in `crates/core/src/scheduler/tests/waiting.rs`.
- **Cost (reasoned):** Such a worker is found silent, or stopped, as late at its start as it was at its end.
