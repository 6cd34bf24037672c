# Uploads to a disk that had just hung took every thread of a store

- **Found by:** a model, on a lead of an independent tester (a model).
- **How it showed:** With 1,000 uploads under way, the store had 516 threads, which is all that its runtime allows; now 299 (measured). Another store took
  the lead in these runs, so writes went on. A leader that kept its lease would have had no thread for its updates (reasoned).
- **Cause:** A disk counts as hung only after 15 s, and each call until then got a thread.
- **Fix:** Calls for blobs share 256 threads, and the others wait without one.
- **Test:** `calls_that_hang_leave_threads_for_other_work` in `crates/local-cloud/src/store/stalls.rs`, which failed without it.
- **Cost** (reasoned): A store of a fleet with copies has at most 256 calls for blobs under way.
