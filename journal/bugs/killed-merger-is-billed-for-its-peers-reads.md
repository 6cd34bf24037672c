# A killed merger of one cell was billed for the reads of twelve

- **Found by:** CI, in `cloud-driver-is-frozen` with seed 0.
- **How it showed:** `wait` counted 1,432 requests, 107% of the true 1,341. The trial was excused up to 109%.
- **Cause:** The frozen driver had no part in it. 27 of the 91 were `wait`'s own, which [the judge had left out](../what-the-bills-judge-got-wrong.md).
  The rest fits two killed mergers of one cell each, which had made 5 and 6 reads. A killed worker was taken to have gone on from its record to its peers' total, here 37 reads.
  That rests on most reads being openings, but each part has reads of its own. Likewise, one that lagged was taken to have caught up in its last half second.
- **Fix:** Once a record shows open sources, a dead worker gets at most its peers' reads for each cell that it had left, and at most twice their pace. The excuse is taken back.
  A backup that outlives its job had the same fault, with 26 to 37 reads too many, and has the same bound.
- **Failed first:** The bound was put on running workers' estimates too. `that_of_a_later_command_stops_the_job_whoever_leads` then passed its limit by $0.000001 (simulated), so those are as they were.
  That test's margin is thin, probably since a leader keeps nothing back for a follower's last requests.
- **Test:** `a_killed_worker_with_one_cell_is_not_billed_for_the_reads_of_many`, `nor_is_one_that_outlives_its_job` and `a_killed_worker_that_lagged_is_not_taken_to_have_caught_up`, in `crates/core/src/attempts/tests.rs`.
