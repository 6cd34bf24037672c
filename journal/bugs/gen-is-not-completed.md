# An interrupted `gen` could not always be completed

- **Found by:** two independent testers (models).
- **How it showed:** After a change of the quota it refused its own files. On a small disk it demanded room for the whole size again.
- **Cause:** The names were a hash of the number of files, which follows from the number of workers. The check of the disk did not count the
  files that were there.
- **Fix:** The id in the names gives the number of files away, and a run that finds such a file takes its number. The files that are there
  count as room.
- **Test:** `it_is_completed_by_another_number_of_workers` in `crates/cli/tests/jobs/generated.rs`.
- **Cost:** Two more listings of the folder (reasoned).
