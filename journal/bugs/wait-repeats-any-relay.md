# `wait` repeated or revived any relay that it found

- **Found by:** independent testers (models).
- **How it showed:** It said "Sorted" for a result that lacked a part, and "cancelled" for a job that committed. It gave a colleague's refusal,
  resumed past `--max-cost`, drove the original of a copied OUTPUT, and failed at another command's Ctrl-C.
- **Cause:** It took the first open relay, whatever its job or place, and believed a stored end if any manifest existed.
- **Fix:** The job's records choose the relay. A brief counts only in the OUTPUT that it names. The lease names its relay, so a lost relay is not
  revived once another command has led and stopped. A relay's error counts only when nobody else is at the job, and a past result is checked as
  `resume` checks it.
- **Test:** All those in `crates/sim/src/laptop/relay_tests/waiting.rs`.
- **Cost:** `wait` calls a job stopped only 7 s after its last driver's record, since a command that still runs it needs a moment to start another.
