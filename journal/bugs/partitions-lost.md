# Partitions lost their rows, or their column

- **Found by:** an independent tester (a model).
- **How it showed:** `_day=2/` was skipped as hidden. `raw/dt=1`, a link that was named as an INPUT, gave rows whose `dt` was null.
- **Cause:** Any name that starts with `_` was hidden. A link was replaced by its target before the names of folders were read.
- **Fix:** As in Spark, a folder with `=` is not hidden by its `_`. A link is kept if its target lacks a `name=value` of the path. Whether OUTPUT is
  inside an INPUT is still judged by real paths.
- **Test:** `partitions_keep_their_rows_and_columns` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** Files under `_name=value/` are now input.
