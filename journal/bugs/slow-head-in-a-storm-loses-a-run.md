# In a storm of refusals, one slow HEAD had a stored run taken for lost

- **Found by:** the simulator, in 1 of 10,000 `dead` histories (5400005300).
- **How it showed (simulated):** Nine requests in ten got 503, and some stalled. A resumed job asked for a run's label, gave its home up, and sorted that split again. The result was right.
- **Cause:** The case against a home is the witness's answers in a row, plus its seconds. [Each 503 restarted the clock](refused-heads-lose-a-run.md), but left it running.
  So a lucky answer or two, and then 8 s until one silent try had ended, were proof enough.
- **Fix:** A 503 stops the clock. It starts again at the next failure of another kind, so the first silent try counts for nothing, as it does at a home that was never busy.
- **Test:** `one_silent_head_in_a_storm_of_refusals_loses_no_object` in `crates/engine/src/store/homes/tests.rs`.
- **Cost (reasoned):** A home that falls silent after a 503 is given up one try later.
