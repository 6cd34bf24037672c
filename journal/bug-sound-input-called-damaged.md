# A small sound file that was always misread was called damaged

- **Found by:** an independent tester (a model), who tried to break [the second reading of input](bug-misreads-stop-a-large-split.md), which brought this bug.
- **How it showed:** With a bit flipped in every download, a file of 300 bytes "is damaged … although its reads agree". The job could be resumed.
- **Cause:** Two of forty misreads of so few bytes are often alike. That passed for agreement, although each such pair differed from the next.
- **Fix:** A piece that fits in memory is called damaged only if four in five of its confirmed readings are alike.
- **What remains:** Reasoned: a larger piece is checked once, so two like misreads of a very short stretch of it could give the same message. That job can be resumed too.
- **Test:** `a_small_file_that_is_always_misread_is_not_called_damaged` in `crates/cli/tests/jobs/damage.rs`, seen to fail without the fix.
- **Cost:** Reasoned: no further request for a file that is damaged. A job whose every read is wrong uses up its tries before it stops.
