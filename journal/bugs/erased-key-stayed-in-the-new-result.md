# A filtered result kept an erased row's key in its job's record

- **Found by:** an independent tester (a model).
- **How it showed:** After the guide's erasure from a result, the new `_job/000001.job.json` had the user's address in hex.
- **Cause:** The first and last keys of an old result's files were pinned with them, also for a job that could not merge them.
- **Fix:** A job with `--where`, which never merges, drops those keys as soon as it has chosen its files. So neither its record nor a stored list has them.
- **Test:** `test_a_filtered_result_has_no_key_of_a_row_that_it_left_out` in `tests/interop/test_beside_the_parts.py`.
- **Cost:** None.
