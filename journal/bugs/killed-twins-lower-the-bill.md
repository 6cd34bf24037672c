# Among many kills, `status` gave 91 to 95% of the dollars

- **Found by:** CI, in `bad-rows-outlast-their-drivers` with seed 81003.
- **How it showed:** 92 to 95% of the requests and 91 to 95% of the dollars, now and then. `status` once had 33 fewer writes than `sort` had reported.
- **Cause:** Each row of the stored sessions was set against the requests of its worker in the stand-in's log. That showed four faults.
  1. A killed worker's writes were cut back to those of the cells that it had stored, even below the count in its own record: from 11 to 2, in one row.
  2. A later driver corrected that from the record. Both entries had the same seconds, so `status` took whichever session it read last, by their random ids. Those were the 33 writes.
  3. A worker that was killed before any of its peers had ended was billed for next to nothing after its last record.
  4. A short twin learns that it is one only from the refusal of its last record. It stored that record again with its old count, which lacked three requests.
- **Fix:** The cut stops at the record's count. An entry counts its corrections, and the later one wins. A killed worker is estimated again whenever its record is read, by the peers that have ended since.
  A last record is counted anew for each write.
- **Failed first:** The first guess was that nothing could be known after a last record, and the trial was excused down to 90% untraced. The second was that a driver's line had been stored too low.
- **Still open:** This trial aims its kills at the files of bad rows, which come at the end of a burst of about 14 requests. No record has those, and an even pace gives a third of them.
  Only a record before every burst would, at one more write for each. A twin that ends after the clean-up has read the records is in no bill either, with about five requests.
  After the fix, 45 runs gave 95.2 to 101.5% of the requests, and about one in ten was under 97% (measured). That is too near 5%, so the scenario expects figures down to 92% as the known issue of killed functions.
- **Test:** `missing_cells_take_back_no_write_that_a_record_has_counted`, `a_corrected_estimate_counts_in_whichever_order_its_sessions_are_read` and `peers_that_end_after_a_death_still_tell_what_it_cost`,
  in `crates/core/src/attempts/tests.rs`, and `a_twin_counts_the_refusal_of_its_last_record`, in `crates/engine/src/worker/invocation/tests.rs`.
