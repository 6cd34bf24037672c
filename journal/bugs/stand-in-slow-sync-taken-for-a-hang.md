# A long sync passed for a hung disk, and a hung disk could use up a store's threads

- **Found by:** a model that reviewed the [fix for hung disks](stand-in-hung-disk.md), before any release had it.
- **How it showed** (reasoned): A sound disk needs over 15 s to sync 2 GB at 125 MB/s. The upload would fail on every try, and so would the store's other
  requests meanwhile. On a disk that did hang, each removal of blobs held one of 512 threads, which a leader also needs for its updates.
- **Cause:** Every call had the same limit, and removals were not guarded.
- **Fix:** A call has 1 s more for each 10 MiB that is being synced when it begins. Nothing is removed while the disk hangs; an audit finds those blobs later.
- **Test:** `a_call_has_time_for_the_bytes_that_are_being_flushed_and_no_more` in `crates/local-cloud/src/store/stalls.rs`, and
  `no_thread_is_sent_to_remove_a_blob_from_a_disk_that_hangs` in `crates/local-cloud/src/store/blobs.rs`.
- **Cost** (reasoned): A disk that hangs amid a large sync is noticed later.
