# A slow worker that had been replaced read its parts back, unbilled

- **Found by:** an independent tester (a model), who also named the cause.
- **How it showed:** With a fifth of the workers slow, `sort` gave 89 to 95% of the GB-seconds in a few runs (measured). In 6 of 30 simulated jobs it gave 85 to 95%.
- **Cause:** The bill takes a worker to end at the record that tells it to stop. But it went on reading back the parts that it had stored, for up to 12 s after `sort` had returned.
- **Fix:** A worker whose record has been deleted stops reading. Its part then has no receipt, and another worker reads it, as after a kill. A repair or a rewrite is always read to its end, since an earlier write's receipt may fit it.
- **Test:** `the_bill_of_a_sort_that_has_replaced_slow_workers_is_true` in `crates/sim/src/laptop/tests/bill.rs`. Its worst case is now 96% (simulated).
- **Cost (reasoned):** Up to three parts of such a worker are read again from their start.
