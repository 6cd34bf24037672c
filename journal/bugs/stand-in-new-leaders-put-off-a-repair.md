# Each new leader put a repair off by 10 s

- **Found by:** an independent tester (a model).
- **How it showed:** One of five stores was gone, and each leader was frozen after 8 s. When a second store went 70 s later, 22 of 100 objects were lost (measured).
- **Cause:** A leader counted a store's absence from the start of its own term.
- **Fix:** In each round, the leader tells every store who has been away for how long. The next one counts on from there.
- **Test:** `a_lost_stores_objects_are_copied_though_no_leader_lasts_ten_seconds` in `crates/local-cloud/tests/store/copies/repairs.rs`, which failed without it.
- **Cost:** A leader with stale news can make copies up to 10 s early (reasoned).
