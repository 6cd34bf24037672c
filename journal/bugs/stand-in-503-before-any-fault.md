# A sound fleet on a busy machine refused writes

- **Found by:** CI.
- **How it showed:** A write got 503 while a test filled its fleet. The fills were then made to ask again, which hid it.
- **Cause:** Three ways lead there. Which one CI met is not known.
  1. A leader that stood still for 3 s lost its lease, and refused every change under way, since it could not tell what became of them.
  2. A change had 10 s to settle, though a disk counts as hung only after 15 s for one call.
  3. A process that stood still during a ping took the other member to be silent.
- **Fix:** The fills no longer ask twice.
  1. The old leader asks the next which stamp its term began with. A change up to that stamp is acknowledged. A later one can never take
     effect, as the model now asserts, and is sent again.
  2. A change has 45 s, which is three syncs. With `--copies 1` it has 55 s, or 10 s as before if the disk or the index gives an error.
  3. A ping's time is counted in twenty steps, so a standstill uses up one.
- **Test:** `writes_are_made_once_and_acknowledged_though_the_machine_stands_still` and `a_write_waits_for_disks_that_are_slow_and_do_not_hang` in
  `crates/local-cloud/tests/store/copies/slow.rs`, which failed without it, and `a_process_that_stood_still_holds_no_other_to_be_silent` in `lookout.rs`.
- **Cost:** A write under way at a leader that is cut off gets its 503 up to 10 s later, and one that no majority can save 35 s later (reasoned).
- **Limits:** A write still gets 503 if one store alone stands still for 3 s, which cannot be told from a freeze, or if two leaders follow before the old one
  has asked.
