# A standby that froze just before a handover escaped `--max-cost`

- **Found by:** the simulator, once other fixes had changed its draws.
- **How it showed:** A job cost 107% of its limit.
- **Cause:** A driver that handed over took every live driver to be leaving with it. Nor was anything kept back for drivers that stay frozen after the
  stop.
- **Fix:** At a handover a driver closes only its own line. The limit keeps back the drivers' time to their limits, up to 5% of itself.
- **What failed:** Either half alone still passed the limit.
- **Test:** `the_limit_on_cost_holds_although_drivers_are_frozen_for_good`, in `crates/sim/src/laptop/relay_tests.rs`.
- **Cost:** A job stops up to 5% sooner, and by 3 cents a driver at most.
