# One disk that hung made a fleet's requests hang, and stopped its repairs

- **Found by:** an independent tester (a model).
- **How it showed:** With the file calls of one store of five held, 8 of 40 reads and 19 of 40 writes had no answer in 40 s, and a store on a new disk never served (measured).
- **Cause:** The store answered pings, so calls to it were waited for without end. Each round of repair waits for every store's audit.
- **Fix:** In a fleet with copies, a disk counts as failed while any call for a blob has been under way for 15 s. Calls that wait are then given up, and new ones refused.
- **Test:** `a_disk_that_hangs_counts_as_failed_until_it_answers` in `crates/local-cloud/src/store/blobs.rs`, which failed without it.
- **Cost** (reasoned): A lock and a timer for each call. A disk that takes over 15 s for one call gives 500 where it gave a late answer.
- **Wrong guess:** To let pings fail. A leader with such a disk would keep its lease while nobody spoke to it.
