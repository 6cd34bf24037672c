# A late worker left erased rows in a scratch bucket

- **Found by:** an independent tester (a model).
- **How it showed:** A worker of `compact` was frozen while a `delete` won over its job. Its run, with the deleted row, stayed for four days, and no command named it.
- **Cause:** A table deletes a lost job's folder, with its outcome. A worker that had written no part took the missing outcome to mean that its job was open.
- **Fix:** Every worker of a table's job looks for the job's record after its last write, and takes back its intermediates if that is gone. Looking only after a long silence would miss a worker that starts late.
- **Test:** `test_a_late_worker_takes_back_its_run_when_a_table_has_cleared_its_job_away` in `tests/interop/test_beside_the_parts.py`.
- **Cost:** One more HEAD for each such worker that writes no part. A late worker that is killed between its write and that look still leaves its run until the bucket's rule removes it.
