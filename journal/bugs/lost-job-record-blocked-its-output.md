# A job whose record the store had lost blocked its OUTPUT

- **Found by:** an independent tester (a model).
- **How it showed:** The job stopped with the advice to run it again. `sort` then refused OUTPUT, and `cancel` and `clean` found no job.
- **Cause:** Nothing read the record back, so the job stored a stage that belonged to no record.
- **Fix:** The listing that checks a claim must show the record. A lost one is offered again, up to ten times, before anything else is stored.
- **Test:** `test_what_the_store_accepts_and_loses_is_stored_again` in `tests/interop/test_beside_the_parts.py`.
- **Cost:** None.
