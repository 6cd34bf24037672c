# A large input pinned files that `--where` ruled out

- **Found by:** an independent tester (a model).
- **How it showed:** In a lake of 132,290 files, a new file in a day that was ruled out kept the job from being resumed. It had read 33 files of other days.
- **Cause:** A job needs some input, so one file stays if all are ruled out. That rule was applied to each stretch of the listing.
- **Fix:** A stretch keeps none. Only if all come out empty is the first asked again, for one file.
- **Missed at first:** A second tester found that a stretch with only empty files still kept them, since its folders' columns were taken from the others. It now goes by theirs.
- **Test:** `no_stretch_keeps_a_file_that_is_ruled_out_unless_all_are` in `crates/engine/src/worker/list/tests/divided.rs`.
- **Cost:** Reasoned: one stretch is listed twice if the condition rules out everything.
