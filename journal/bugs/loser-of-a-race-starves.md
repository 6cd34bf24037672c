# The loser of a race offered a version from before its pause

- **Found by:** an independent tester (a model).
- **How it showed:** Beside a writer that committed every 1.5 s, an `append` that had lost a few races never won. Beside one that stored no hint, it blamed the store.
- **Cause:** The table was loaded, and then came a pause of up to 4 s. The hint was read back against a new listing.
- **Fix:** Both loops load the table after the pause. A hint is read back against the number that was written.
- **Test:** `test_the_loser_of_a_race_builds_on_what_was_committed_during_its_pause`, `test_a_writer_that_stores_no_hint_does_not_stop_a_command`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** One more load for each lost race.
