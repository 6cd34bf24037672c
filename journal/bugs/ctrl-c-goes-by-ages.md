# Ctrl-C stopped the wrong drivers, or none

- **Found by:** independent testers (models).
- **How it showed:** The drivers of a killed `sort` ran on after Ctrl-C on `resume --driver laptop`, or in any command's first 0.3 s. After an outage,
  Ctrl-C stopped a detached job.
- **Cause:** Only a watcher whose driver had found the job stopped other relays. It spared a detached one only if its bulletin was fresh.
- **Fix:** Every interrupted `sort` or `resume` ends in one place, which goes by the briefs. Before it has found its job, that is the one with the
  same command. No driver clears away a detached relay of its job for being silent.
- **What failed:** At first all this had 4 s, so at a round trip of 1 s it stopped nothing, as a tester found. Now only the first answer has so short a
  limit (`it_does_so_from_far_away_too`).
- **Test:** `ctrl_c_stops_the_drivers_that_a_killed_sort_has_left`, `it_spares_a_detached_job_that_an_outage_has_silenced`, in
  `crates/sim/src/laptop/relay_tests/stopping.rs`.
- **Cost:** Ctrl-C takes one more listing, and up to 5 s more in an outage.
