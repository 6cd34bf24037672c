# What a dead `doctor` left kept a sort out of its OUTPUT

- **Found by:** an independent tester (a model).
- **How it showed:** With no scratch buckets, `doctor --output` died together with its workers. A `sort` there was refused for "other files", and `clean` found no job.
- **Cause:** `_work/doctor-ID/` was not among the files that a new job overlooks.
- **Fix:** It is now.
- **What remains:** Those objects stay until the user deletes them, as the manual says. Nothing tells them from those of a `doctor` that still runs. `nor_does_that_outlast_a_clean_up` is expected to fail.
- **Test:** `what_it_leaves_when_it_dies_with_its_workers_does_not_block_a_sort` in `crates/cli/tests/jobs/doctor.rs`.
- **Cost:** None.
