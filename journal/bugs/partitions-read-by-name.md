# `compact` nulled other partitions, and deleted rows came back

- **Found by:** an independent tester (a model).
- **How it showed:** In a table that pyiceberg or Spark had written to, a partition named `sales-region` read as null. `compact --where` then listed
  the files that it left under null, and a delete file matched no partition, so `sort` and `compact` gave its row again. So they did after a
  partition's `int` became `long`. Sound tables were refused after such a widening, after a former partition's column was dropped, and with a
  partition named `région` or of UUIDs.
- **Cause:** The `iceberg` crate matches a partition's fields by name, which each writer respells for Avro, and gives values in each manifest's own
  type. What it had read was written back, under the current schema.
- **Fix:** `crates/lake/src/manifest.rs` reads entries by field id, and promotes their values to the table's types. An entry that lacks a partition's
  field stops the command. A manifest that loses files keeps its own schema, and each file's description is copied as it is.
- **Also:** The refusal of delete files outlasted Spark's `rewrite_data_files`, which it advised, since Spark leaves them listed. One that names a
  single data file now counts only while that file is read, and the advice names the second procedure too.
- **Test:** `tests/interop/test_iceberg_manifests.py`.
- **Cost:** About 500 lines that the library had done for us. A compaction keeps each manifest's compressed bytes in memory (reasoned: 600 bytes a
  file).
