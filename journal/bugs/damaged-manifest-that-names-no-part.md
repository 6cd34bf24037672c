# A job whose small manifest was damaged could not be resumed

- **Found by:** an independent tester (a model).
- **How it showed:** The store damaged the manifest as it was written. `sort` said to resume, and the resume failed in the same way: for 3 of 3 empty results, and 1 of 11 with one part (measured).
- **Cause:** A damaged manifest was replaced only if it still named a part of the job. An empty one names none, and a flipped bit can spoil the only name.
- **Fix:** It is also replaced if it differs from the committed one in at most two bytes. Another job's differs in most digits of its id.
- **Test:** `one_that_is_damaged_is_stored_again_though_it_names_no_part_of_its_job` in `crates/cli/tests/jobs/commit.rs`.
- **Cost:** None.
