# A small sound file that was always misread was called damaged

- **Found by:** an independent tester (a model), who tried to break [the second reading of input](misreads-stop-a-large-split.md), which brought this bug.
- **How it showed:** With a bit flipped in every download, a file of 300 bytes "is damaged … although its reads agree". The job could be resumed.
- **Cause:** Two of forty misreads of so few bytes are often alike. That passed for agreement, although each such pair differed from the next.
- **Fix:** A piece that fits in memory is called damaged only if four in five of its confirmed readings are alike.
- **Test:** `a_small_file_that_is_always_misread_is_not_called_damaged` in `crates/cli/tests/jobs/damage.rs`, seen to fail without the fix.
- **Cost:** Reasoned: no further request for a file that is damaged. A job whose every read is wrong uses up its tries before it stops.

## So could a large one be

- **Found by:** a developer (a model), by reading. It was not seen in a job.
- **Cause:** A piece that does not fit in memory is checked once. Two like misreads of a very short stretch of it confirmed each other.
- **Fix:** A stretch of less than 16 KiB takes four like readings. With one flipped bit in a misread, four of 100 bytes are alike one time in 500 million (reasoned).
- **Test:** `two_like_misreads_of_a_short_stretch_do_not_confirm_it` in `crates/engine/src/worker/pieces/stream/tests.rs`.
- **Cost** (reasoned): In second tries, two more requests for each such stretch, and so for each such small file.
