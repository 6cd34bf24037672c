# An empty result was called damaged beside the bare record of its own job

- **Found by:** an independent tester (a model); it is what was left of [an earlier fix](empty-result-needs-its-records.md).
- **How it showed:** With all of `_job/` deleted but the job's record, `verify`, `cat` and `sort` refused a table's result that had no rows.
- **Cause:** A manifest named its job only through its files, so one with none could not be told from an earlier job's late manifest.
- **Fix:** Such a manifest has a field `job`. It is the job's own if that is its id, and no other record is asked.
- **What remains:** An empty manifest of 0.5.0 has no such field, and still needs one of the other records, or none at all. The error says so.
- **Tests:** `an_empty_result_of_a_table_is_read_with_only_the_record_of_its_job` in `crates/cli/tests/jobs/other_jobs.rs`, which failed before the fix. The two tests after it cover the manifests of 0.5.0.
- **Cost:** A new field in the manifests of empty results. Earlier versions ignore it.
