# A run's own option lost to a stored one

- **Found by:** an independent tester (a model).
- **How it showed:** `--skip-lines 0` left a stored `--skip-lines 1` in force, so each file lost a row. `--keep` did nothing beside a stored `--select` or the drop of an outer column, and `--keep --remember` was forgotten if that run had no value. `--header` beside stored `--names` was refused.
- **Cause:** The command line turned 0 into "not given". `--keep` only took its very name out of the stored drops, and the list of taken files still had it.
- **Fix:** A spec keeps a 0 that was typed; no other option had a value that meant "not given". `--keep` joins a stored `--select`, and is stored until the column is added or dropped again. A field of a column that is dropped whole is refused, with the way on.
- **Test:** `test_a_runs_own_option_replaces_the_stored_one`, `test_a_remembered_keep_adds_its_column_from_then_on` and `test_a_field_of_a_dropped_struct_is_kept_with_that_struct`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
