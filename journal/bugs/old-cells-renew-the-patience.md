# An outage of the scratch buckets took twice the patience

- **Found by:** an independent tester (a model).
- **How it showed:** `sort --patience 30s` went on for 67 s with no new cell.
- **Cause:** The workers' records could not be read, so their cells were first named by the replies in which they gave up. That counted as fresh
  progress.
- **Fix:** Such cells are dated to before the time for which their worker was held up.
- **What failed:** The same rule for `gen` and `verify` left a retry no time to reply, since their workers keep no records. They still take longer.
- **Test:** `cells_from_before_an_outage_of_the_scratch_buckets_do_not_renew_the_patience`, in `crates/sim/src/laptop/relay_tests/outages.rs`.
- **Cost:** None.
