# `wait` followed a deleted job for ever

- **Found by:** an independent tester (a model).
- **How it showed:** A `delete` cleared away the job of a `compact` that `wait --patience 10s` was following. That never ended.
- **Cause:** A session that was no longer listed kept the age that it last had, and so passed for a live driver's.
- **Fix:** Such a session is forgotten.
- **Test:** `test_wait_ends_when_the_job_that_it_follows_is_deleted`, in `tests/interop/test_unreadable_records.py`.
- **Cost:** None.
