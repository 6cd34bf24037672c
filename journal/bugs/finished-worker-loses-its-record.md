# A driver deleted the last records of workers that had finished

- **Found by:** a developer (a model), behind the excuse of `cloud-driver-is-killed-in-the-commit`, which had no cap.
- **How it showed:** `status` had 84% of the requests, and the drivers ran for 13 s after the commit, in one trial of eleven (measured).
- **Cause:** A worker can renew its record between its last cell and its end. The driver saw that it had nothing left to do, and stopped it by deleting the record. That landed just after the last write.
  The driver was then killed before its next save. Its successor found no trace of two mergers, billed nothing for them, and had to look at their parts again.
- **Fix:** A worker whose own record has all its cells is left to end. It is stopped only if it renews that record once more.
- **Limits:** The same can still happen to a worker that a backup overtakes just as it ends, if the driver dies within 2 s. The scenario allows a bill of 80% for that, where it had allowed any.
- **Test:** `a_worker_that_has_stored_all_its_cells_keeps_its_record_unless_it_lingers`, in `crates/core/src/scheduler/tests.rs`.
