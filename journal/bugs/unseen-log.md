# A lake table's replaced rows were sorted, if its log could not be seen

- **Found by:** a developer (a model), by reading. An independent checker (a model) showed that a fix was possible.
- **How it showed:** With rights to one partition of a Delta table, or to one file that Databricks had replaced, the sort succeeded with rows that the table no longer has.
- **Cause:** A 403 on the log counted as no log, since everyone with rights to one prefix gets it.
- **Fix:** A table's own folder shows its log to whoever may list it, so only files and partitions are in doubt. Their names tell the rest. Databricks, Hudi and Iceberg have names of their own.
  Delta Lake and Spark's streaming name files as plain Spark does, but draw a UUID for each file, and write no `_SUCCESS` (read in their commit protocols).
  What is still in doubt is refused, until the log may be seen or the user passes `--allow-unseen-log`.
- **Wrong guess:** That the survey could refuse. A function's role covers only the INPUTs, so it always gets that 403. The command looks, with the user's own credentials.
- **Limits:** One plain file of Spark's, or one a write, cannot be told from Delta's, and needs the option. Files that were adopted by a table keep their names, and pass: `test_a_table_whose_log_may_not_be_seen_is_refused` is still expected to fail. Spark's plain and streaming writes were run to see their names, and Delta Lake was not.
- **Why no fix is possible for those:** Take a table's partition whose files have plain names and whose log gets a 403, and a plain folder with the same files, whose user has rights to that prefix alone. Every request that skysort may make is answered alike in both.
  So are all requests in and above a folder whose log is kept elsewhere, since nothing there points to the log. To refuse the one is to refuse the other, and so every input of a user with narrow rights, or every folder. The same holds for [a file that every listing omits](cut-xml.md).
  `files_whose_log_lies_elsewhere_are_refused` in `crates/cli/tests/jobs/stated_limits.rs` is expected to fail too.
- **Test:** `tests/interop/test_unseen_markers.py`.
- **Cost:** One listing for each table whose partitions or files are named, and up to 17 more after a 403. The bill leaves them out.
