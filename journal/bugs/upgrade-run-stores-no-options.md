# The run after an upgrade stored no options if no file was new

- **Found by:** an independent tester (a model).
- **How it showed:** The next plain `append` added duplicates and a column that `--select` had kept out. Also, the changelog of 0.11.0 did not say that `--no-folder-columns` is inherited.
- **Cause:** Without new files, options were stored only under `--remember`.
- **Fix:** A table that has a snapshot and no options gets those of any `append`. The changelog lists every inherited option.
- **Test:** `test_a_table_with_no_options_gets_those_of_a_run_that_finds_nothing_new`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
