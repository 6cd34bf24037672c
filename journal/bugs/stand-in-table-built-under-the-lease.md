# With a very large table, elections still never ended

- **Found by:** an independent tester (a model), who tried the [earlier fix](stand-in-large-table-elections.md).
- **How it showed:** At 1.5 million entries: 11 leaders in 93 s, and no write (measured).
- **Cause:** The winner copied and sorted its table after the vote, within a lease of 2.9 s. Replicas copied and dropped tables under the lock that votes need.
- **Fix:** A candidate builds its table first, on another thread, and gives up if its stamp has moved by the time of the vote. The entries have a lock of their own.
  The rules of the Spin model are unchanged.
- **Test:** `a_candidate_asks_for_no_vote_until_its_table_is_built` in `crates/local-cloud/src/store/copies/election.rs`.
  `a_vote_does_not_wait_for_work_on_the_entries` in `crates/local-cloud/src/store/copies/replica.rs` holds the new lock, so it has no counterpart
  without the fix. The tester's case now has one leader, and a write after 46 s (measured once, on a debug build at a load of 60).
- **Cost:** One more round of trial votes for each election. Every voter still gets the whole table in each term.
