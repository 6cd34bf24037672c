# An idle slot took cells that their worker made all the same

- **Found by:** an auditor (a model), who saw that a test had been changed to allow it.
- **How it showed (simulated):** On a calm cloud, a 33rd invocation took the last two parts of a span, and its victim stored them too.
- **Cause:** A victim cannot be told. It stops when it finds a stolen cell stored, but by then has three uploads under way. Nor does the driver hear that its other cells are stored until its next record.
- **Fix:** Fewer than three cells are taken only if they last longer than the time between the victim's records.
- **Test:** `links_stay_busy_and_nothing_is_copied_although_their_speed_is_not_known` in `crates/sim/tests/scheduling.rs` allows no repeat again.
- **Cost (reasoned):** A pass can end up to two cells later, where the victim's record would have come at the right moment.
