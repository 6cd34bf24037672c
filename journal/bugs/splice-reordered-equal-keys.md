# A splice reordered equal keys

- **Found by:** an independent tester (a model), with a random history.
- **How it showed:** With keys of 300 bytes, a `compact` of one late row moved older rows behind their ties.
- **Cause:** A gap ends at its neighbours' bounds, which are cut at 256 bytes and so lie inside it. The rows beyond became a run of their own, with the newest age. No one age fits such a run, since it has rows from both ends of a gap.
- **Fix:** A result with such rows is not committed, and its partitions are rewritten whole.
- **Test:** `test_rows_beyond_the_cut_bounds_of_a_gap_keep_their_order` in `tests/interop/test_iceberg_ages.py`.
- **Cost (reasoned):** None in time, since a second batch rewrote the partition before too.
