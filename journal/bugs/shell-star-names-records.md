# A shell's `*` made rows of skysort's records, and named parts skipped their manifest

- **Found by:** an independent tester (a model).
- **How it showed:** `sort week1/* new/* out` committed the manifest and `_job/` as rows, and `spark/*` doubled rows from `_temporary/`. `week1/*.dat`
  took some parts of a job that had not finished.
- **Cause:** Nothing was checked of an INPUT that is named itself.
- **Fix:** The names under which skysort, Hadoop, Spark and Impala keep records are refused as INPUTs, unless they are empty files. A file that is
  named like a part is held against the manifest beside it, and refused beside a job that has none. A first idea, to refuse any hidden INPUT beside
  its siblings, would have broken `sort a _b out`.
- **Test:** `a_writers_own_records_are_refused_as_inputs` in `crates/cli/tests/jobs/choosing.rs`, and
  `parts_that_are_named_count_by_the_manifest_beside_them` in `crates/cli/tests/jobs/merges.rs`.
- **Cost:** One read of a manifest for each folder of named parts.
