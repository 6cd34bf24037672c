# Jobs that started together shared one worker

- **Found by:** an independent tester (a model).
- **How it showed:** Of 16 sorts on a quota of 32, the first ended after 70 s, where laptops took 4. With functions of 30 s, none of 19 had ended after 500 s.
- **Cause:** Two laws disagreed. One took the standbys of later relays away, and the other still kept two slots from workers for every relay. Eight waiting jobs also kept standbys.
- **Fix:** One function deals the quota out, and [a standby is part of its job's turn](../a-standby-is-part-of-a-turn.md). The queue's last relay replaces the dead driver of a job that has none.
- **Tests:** `jobs_that_wait_for_their_turn_leave_their_standbys_slots_to_workers`, which took 332 s without the fix and takes 120 (simulated), and `the_last_relay_replaces_the_dead_driver_of_a_job_that_waits_with_no_standby`,
  in `crates/sim/src/laptop/relay_tests/crowding.rs`. `all_slots_but_one_go_to_drivers_that_run_or_to_workers`, in `crates/core/src/queue.rs`.
- **Still open:** Each waiting job's driver holds a slot, so those 16 jobs still end later than on laptops. `jobs_that_fill_half_the_quota_with_drivers_end_as_soon_as_on_laptops` is expected to fail.
- **Cost:** A waiting job's dead driver is replaced after about 16 s in place of 7 (reasoned). Every driver reads the entries that lapsed in the last 30 s, once each.
