# A command took its own commit for another writer's

- **Found by:** the project's fault tests, and again an independent tester (a model).
- **How it showed:** A `delete` committed, and `expire` removed that snapshot before it looked again. It exited 1 and blamed another writer. An `append` reported no rows.
- **Cause:** Only the snapshot showed whose commit it was.
- **Fix:** The property `skysort.commits` has the batch and the snapshot of the last 80 commits.
- **Test:** `test_a_command_counts_its_rows_though_its_reply_is_lost_and_its_snapshot_expires`, in `tests/interop/test_iceberg_verdicts.py`. The fault scenarios no longer excuse a removal that is not reported.
- **Cost:** That property.
- **Limits:** A command that sleeps through 80 more commits and an expiry still reports wrongly. The table is right.
