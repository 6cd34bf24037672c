# A damaged bulletin made drivers spin

- **Found by:** an independent tester (a model).
- **How it showed:** `wait` failed on a job that had committed, and the drivers that it had called ran on, at 23 times the job's cost.
- **Cause:** Each driver saw no bulletin, tried to create it, was refused, and tried again with no pause.
- **Fix:** A driver that loses the election to an unreadable bulletin waits as for a silent one. It leaves if that has been rewritten or the relay has stopped, and otherwise takes over on its ETag.
- **Test:** `test_wait_gives_the_result_of_a_job_whose_last_bulletin_is_damaged`, in `tests/interop/test_unreadable_records.py`.
- **Cost:** None.
