# Replaced and uncommitted files of other tools were sorted

- **Found by:** an independent tester (a model).
- **How it showed:** A Delta, Hudi or Iceberg table went unnoticed behind links, or with a log that could not be listed. So did the failed attempts in
  Spark's streaming sink, and Hive's base beside the delta that it replaced. Redshift's `manifest` and a half-written `._COPYING_` file became rows.
- **Cause:** Only three kinds of log were known, and they were sought only by listing, above the INPUTs as they were named.
- **Fix:** Logs are also sought above the targets of links. A local log that cannot be opened counts. Where S3 denies the listing, the usual names in
  a log are asked for. `_spark_metadata/` is a log, Hive's folders are known by their names, and the two other files are refused by name.
- **Limits:** If the credentials may neither list nor read the log, or it is kept elsewhere, nothing that a sort can see shows the table. To refuse
  all such credentials would refuse every worker that has rights to its INPUT alone.
- **Test:** `a_table_with_a_log_is_recognised_behind_links`, `a_log_that_cannot_be_opened_still_shows_its_table` and
  `files_that_their_writers_have_not_committed_are_refused` in `crates/cli/tests/jobs/choosing.rs`, and
  `a_log_that_may_be_read_but_not_listed_shows_its_table` in `crates/engine/src/worker/list/tests.rs`.
- **Cost:** For each folder above an INPUT of a table: a fourth LIST, and five HEADs if listing is denied.
