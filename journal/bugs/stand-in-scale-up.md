# A fleet with more launchers than `--scale-up` passed it

- **Found by:** an independent tester (a model).
- **How it showed:** 8 workers started at once under `--scale-up 2`.
- **Cause:** A launcher's share of 0 was raised to 1.
- **Fix:** Such a fleet is refused, with the value that it needs.
- **Wrong guesses and what is left:** Fractional shares would not do: after a pause each launcher has saved up one worker.
- **Test:** `a_fleet_with_more_launchers_than_new_workers_is_refused` in `crates/local-cloud/tests/store/fleet.rs`.
- **Cost:** Such a fleet no longer starts.
