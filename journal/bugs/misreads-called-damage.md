# Ten misreads in a row passed for damage in the store

- **Found by:** an earlier developer (a model).
- **How it showed:** With 30% of downloads flipped, a sound object could be called damaged.
- **Cause:** The count of reads was fixed.
- **Fix:** Records, the manifest, `cat` and the checks of parts read on, up to 40 times, until one wrong reading has come five times.
- **Test:** `only_readings_that_agree_show_damage_in_the_store` in `crates/engine/src/store/rereads.rs`. It tests the rule; no test makes ten misreads in a row.
- **Cost:** None without faults.
