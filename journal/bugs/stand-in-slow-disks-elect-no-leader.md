# On slow disks, a group chose no leader

- **Found by:** an independent tester (a model).
- **How it showed:** Eleven stores whose syncs took up to 500 ms lost their leader, and had none 60 s later, 3 times of 3 (measured).
- **Cause:** A vote waits for two syncs, and held off no rival meanwhile, so the candidates outbid each other. The votes also had to come
  within one lease, so even a lone candidate could not win once two syncs took 3 s.
- **Fix:** A candidate announces itself four times a second, in memory only. That fails the others' trial votes, and of two that stand at
  once the earlier term gives up. It waits up to 30 s for its votes to be saved, and then counts them anew within a lease. The model has that step.
- **Test:** `a_leader_is_chosen_though_a_vote_takes_longer_than_a_lease_lasts` in `crates/local-cloud/tests/store/copies/slow.rs`, which failed without it.
- **Cost:** Two more rounds of calls for an election, and 1 s after a candidate dies or gives up (reasoned).
- **Not chosen:** A vote that binds as a lease does. A split vote would then cost 3 s each time.
