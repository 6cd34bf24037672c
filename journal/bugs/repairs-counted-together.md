# One part's repairs counted against the others

- **Found by:** an independent tester (a model).
- **How it showed:** The store damaged 20 of 200 small parts, once each. The job stopped, and said that a part which it had never repaired was "made again 5 times".
- **Cause:** The driver reads 64 KiB of parts itself, and began to repair as soon as that showed damage. So each round found about two parts, and rounds were what it counted.
- **Fix:** All unread parts are read before any is repaired, and repairs are counted for each cell.
- **Test:** `the_repairs_of_some_parts_do_not_count_against_others` in `crates/cli/tests/jobs/repairs.rs`.
- **Cost:** None.
