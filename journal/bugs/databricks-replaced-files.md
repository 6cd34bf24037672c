# Files that Databricks had replaced were sorted as rows

- **Found by:** an independent tester (a model), on a folder made by hand. Databricks was not run; its markers are as its knowledge base and public sources give them.
- **How it showed:** a part that `_committed_22` lists as removed was sorted beside its replacement, with exit 0 (measured). So were parts of failed writes and tasks.
- **Cause:** The markers were skipped as hidden files, and never read.
- **Fix:** The survey reads the markers in each folder that has input. It refuses a file that one removes, and a file whose write has started and does not list it.
- **Test:** `files_that_databricks_has_replaced_or_not_committed_are_refused` in `crates/cli/tests/jobs/lake_tables.rs`.
- **Cost** (reasoned): Two small reads for each `_committed_` marker. Within two days of an overwrite, a folder needs `VACUUM` or `--exclude`.
- **Wrong guess:** That names alone would do. Appends leave several ids in a sound folder.
