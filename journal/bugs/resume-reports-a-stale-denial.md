# A resume failed with a denial that was over

- **Found by:** an independent tester (a model).
- **How it showed:** A bucket denied access for a while, and `sort` stopped. With the right restored, the same command failed at once with "access is denied", in 6 runs of 12 (measured).
- **Cause:** It adopted the earlier driver's workers, and took the error in their last records for its own verdict.
- **Fix:** Such a worker's cells are handed out again, and only a worker of this driver can halt the run. The same goes for input that was missing.
- **Test:** `only_its_own_workers_halt_a_run` in the scheduler.
- **Cost:** If the denial lasts, a resume makes one more round of invocations before it says so (reasoned).
