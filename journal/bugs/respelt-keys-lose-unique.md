# The stored keys in another spelling turned `--unique` off

- **Found by:** an independent tester (a model).
- **How it showed:** `--by ID,ts` or `--by id:number,ts` on a table with `--by id,ts --unique` added duplicates.
- **Cause:** Keys were compared as they were written.
- **Fix:** Keys are the same if they name the same columns in the same directions.
- **Wrong guess:** Comparing resolved types too. Then `--by code` beside a stored `code:number` would still add duplicates unsaid.
- **Test:** `test_the_stored_keys_in_another_spelling_still_tell_duplicates`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
