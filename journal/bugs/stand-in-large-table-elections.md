# With a large table, a group that lost its leader never got a lasting one

- **Found by:** an independent tester (a model).
- **How it showed:** At 250,000 entries and 11 voters: 12 leaders in a minute, and no request served (measured).
- **Cause:** The lease was renewed in the same task that copied the whole table for each voter, and turned it into JSON.
- **Fix:** The lease has a task of its own. Updates are composed, and large ones parsed, off the threads that serve sockets.
- **Wrong guesses and what is left:** The same case now recovers, but took 26 s and three elections on a machine with a load of 60
  (measured, once). Every voter still gets the whole table in each term. Sparing those whose stamp matches would change the protocol, and
  was not tried.
- **Test:** `the_lease_is_renewed_while_the_table_is_being_copied` in `crates/local-cloud/src/store/copies/leader.rs`. It fails if the
  renewal shares the task of the updates.
- **Cost:** None seen.
