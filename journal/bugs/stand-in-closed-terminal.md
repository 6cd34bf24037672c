# Once its terminal was closed, a fleet never elected a leader again

- **Found by:** an independent tester (a model).
- **How it showed:** After a pause of the leader, every request got 503, with all three stores running (measured).
- **Cause:** The standard `eprintln!` panics when it cannot print, which ended the task of each store that won. Only the command line had
  a safe one.
- **Fix:** The stand-in has a safe one too. No other crate prints.
- **Test:** `test_a_fleet_that_cannot_print_still_elects_a_leader` in `tests/interop/test_stand_in.py`.
- **Cost:** The test harness no longer captures these lines.
