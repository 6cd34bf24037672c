# A sort got no turn beside a job that a laptop drove

- **Found by:** an independent tester (a model).
- **How it showed:** A sort of 0.1 MB failed after its patience with "no cloud driver could be started".
- **Cause:** Only a running driver joined the queue, and the long job left no slot for one.
- **Fix:** A command whose driver is refused keeps an entry in the queue until its job has one.
- **What failed:** At first a killed command's entry stayed, as 1 of 1,000 simulated histories showed. Any driver now deletes one that has lapsed.
- **Test:** `a_job_that_a_laptop_drives_makes_way_for_the_driver_of_a_small_one`, in `crates/sim/src/laptop/relay_tests/crowding.rs`.
- **Cost:** The long job yields twice, so the small one takes 25 s (simulated).
