# A shell's `p/*` sorted a partition of Hudi with its replaced rows

- **Found by:** an independent tester (a model).
- **How it showed** (measured): With no `.hoodie/` in sight, `p/` was refused, but `p/*` gave both versions of a row. The folder was made by hand.
- **Cause:** Beside named files, only Databricks's markers were sought.
- **Fix:** `.hoodie_partition_metadata` is sought too, if a name has the three fields of Hudi's.
- **Test:** `named_files_of_hudi_are_recognised_without_its_log` in `crates/cli/tests/jobs/lake_tables.rs`.
- **Cost** (reasoned): One more listing for each such folder in S3.
