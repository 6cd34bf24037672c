# The run after an upgrade stored no options if no file was new

- **Found by:** an independent tester (a model).
- **How it showed:** The next plain `append` added duplicates and a column that `--select` had kept out. Also, the changelog of 0.11.0 did not say that `--no-folder-columns` is inherited.
- **Cause:** Without new files, options were stored only under `--remember`.
- **Fix:** The run that gives an old table its tag stores its options too. The changelog lists every inherited option.
- **Wrong guess:** That any run may store them. A second independent tester (a model) showed that an idle run's `--drop` then nulled later weeks of another writer's table.
- **Test:** `test_only_a_table_from_before_the_tag_gets_the_options_of_a_run_that_finds_nothing_new`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
