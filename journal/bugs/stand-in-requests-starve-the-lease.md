# With a large table and clients that kept asking, a new leader lost its lease

- **Found by:** a model that reviewed the [earlier fix](stand-in-table-built-under-the-lease.md), whose case had one client.
- **How it showed:** Three stores, 1.5 million entries, 24 readers and a killed leader: 4 leaders in 135 s, and no write (measured once, on a debug build
  with three threads a process, at a load of 50 on 32 cores).
- **Cause:** To compose an update holds the table for seconds. Each request waited for it on a thread of the runtime, so none was left to renew the lease.
  Repairs scanned the table on such a thread too.
- **Fix:** Requests wait for the table without a thread, and scans hand theirs over. The protocol and its model are unchanged.
  The same case now has one leader, and a write after 33 s (measured once, at a load of 66).
- **Test:** `the_lease_is_renewed_while_the_table_is_being_copied`, which now has a waiting request, and `so_it_is_while_the_table_is_being_surveyed`, in
  `crates/local-cloud/src/store/copies/leader.rs`.
- **Cost:** Not measured. Each request takes an asynchronous lock in place of a plain one.
