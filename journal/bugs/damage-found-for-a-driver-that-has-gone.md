# Damaged parts were read again and again, and never repaired

- **Found by:** an independent tester (a model).
- **How it showed:** With a tenth of the parts damaged and a time limit of 12 s, 160 s saw 453 inspections and no repair (measured).
- **Cause:** A shift was too short both to have the parts read and to repair them. The next driver took the receipts from the workers' records, but not their findings of damage.
- **Fix:** It takes those too, for the parts that have no receipt. A finding that is out of date costs one repair, which finds the sound part and gives its receipt.
- **Test:** `a_driver_acts_on_the_damage_that_was_found_for_the_one_before` in `crates/cli/tests/jobs/repairs.rs`. The first case and its control now take 46 s together (measured).
- **Cost:** Reasoned: a driver that finds unread parts reads the records of earlier inspections once more.
