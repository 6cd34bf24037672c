# `clean` deleted what could have mended a lost part

- **Found by:** an independent tester (a model).
- **How it showed:** A part was lost as the manifest was written, and the driver died. `status` said committed, `clean` or `cancel` deleted the intermediates, and `sort` then failed for good.
- **Cause:** A manifest, or an empty `_work/`, passed for proof that the last check had been made.
- **Fix:** The clean-up begins with a mark, `_job/G.sweep-JOB.json`, which is stored only after that check. Without it `clean`, `cancel` and `status` check the parts, and workers keep their writes.
- **Test:** `nothing_is_deleted_that_could_mend_a_listed_part` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** One small write and one lasting record for each job.
