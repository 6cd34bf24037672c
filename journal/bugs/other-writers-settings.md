# `append` failed on, or ignored, what other tools had set up

- **Found by:** independent testers and a reviewer (models).
- **How it showed:** A table at `file:///…` took one week, and then called its list of taken files missing. A clock that was five minutes ahead failed
  the commit. `write.data.path` and `write.metadata.metrics.default=none` were ignored. By public reports, Nessie refuses a creation without
  `stage-create`, and Glue one without a location.
- **Cause:** The list's URL was parsed as a user's. The library dated a trial version by this machine's clock. Nothing read those properties.
- **Fix:** Other schemes are read everywhere. The trial takes the table's own time. The properties for folders and metrics are followed.
  `stage-create` is sent, and a refused creation advises `--location`.
- **Test:** `test_a_tables_location_may_have_another_writers_scheme`, `test_another_writers_clock_may_be_ahead`,
  `test_a_tables_folders_and_metrics_are_followed` and `test_a_table_is_created_in_a_catalog_that_needs_to_be_told_more`, in
  `tests/interop/test_iceberg_commits.py`. Neither Nessie nor Glue has been tried.
- **Cost:** On Lambda, a `write.data.path` must be among the deployment's outputs.
