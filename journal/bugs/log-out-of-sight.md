# A table whose log was out of sight was sorted with its replaced rows

- **Found by:** a developer (a model), as a limit of the [fix for unnoticed tables](unnoticed-tables.md).
- **How it showed** (measured): Above more than 1,000 files, only a worker looked for a log. Its role covers the INPUT alone, so on AWS it would be denied what the user may see (reasoned).
  A partition of Hudi and the files of Iceberg were sorted if their logs were not found.
- **Cause:** The log was the only evidence, and it was sought with the rights of whoever listed the input.
- **Fix:** The driver looks above the INPUTs before it sends a worker. Hudi's `.hoodie_partition_metadata` shows a table from inside a partition.
  Two or more Parquet files are refused if a sampled one has the note `iceberg.schema` and is by parquet-mr, as those of Iceberg's Java library are. No Iceberg writer was run; the note is as its source has it.
- **Tests:** `the_log_above_many_files_is_sought_with_the_users_rights_and_not_a_workers` and `a_partition_of_hudi_is_recognised_without_its_log` in `crates/cli/tests/jobs/lake_tables.rs`,
  and `files_that_iceberg_wrote_are_refused_wherever_its_log_is` in `crates/tables/tests/parquet/bad_input.rs`.
- **Cost** (reasoned): The driver makes four listings for each folder above a large table. Files that were copied out of such tables are refused too.

## PyIceberg's files were still sorted

- **Found by:** a developer (a model), who ran PyIceberg 0.12.0 to check the limits of that fix.
- **How it showed** (measured): A table of one current row under a `write.data.path` gave three, with exit 0.
- **Cause:** Its files have no note, and were taken to look like any other.
- **Fix:** They have an id for every field, as Iceberg demands, and names such as `00000-0-UUID.parquet`. Two or more files are refused if a sampled one has both. An export may keep the ids, but has another name.
- **Test:** `files_of_pyiceberg_are_refused_wherever_its_log_is` in `crates/cli/tests/jobs/lake_tables.rs`, on files that it wrote.
- **Cost** (reasoned): Current files that were copied out of such a table must be renamed.

## What is left

Delta's files are plain Parquet with the names that Spark gives any output. If the user may not see the log either, they look just like a sound folder under a narrow role, so any rule that refused
one would refuse the other (reasoned). Other writers of Iceberg, such as Trino, were not run, and may have signs of their own.
[Other tools do no better](../limits-that-peers-share.md), so the manual states it.
