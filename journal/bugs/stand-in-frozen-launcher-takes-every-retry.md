# A frozen launcher was offered every retry

- **Found by:** an independent tester (a model).
- **How it showed:** With `--workers 1` and the first of three launchers frozen, a job stood at 94% for the 150 s that were watched (measured).
  A first member on another fleet's folder did the same.
- **Cause:** A launcher was skipped for 5 s, the driver tried again after a minute, and the first launcher wins a tie. An offer with no
  answer may have run, so it cannot go to another.
- **Fix:** Before each offer, the front asks the launcher whether it serves. One that does not answer, or whose store is catching up, is passed over.
- **Test:** `one_that_is_frozen_is_offered_nothing` and `nor_is_one_whose_store_does_not_serve` in `crates/local-cloud/tests/functions/launchers.rs`, which failed without it.
- **Cost:** One more call within the fleet for each invocation. The invocation that finds a launcher frozen waits 3 s, or 13 s with `--copies 1` (reasoned).
