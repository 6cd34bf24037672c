# `expire` made a sound table look damaged

- **Found by:** independent testers (models).
- **How it showed:** A command had loaded the table when a rival committed and `expire` removed that snapshot. It stopped with `damaged`.
- **Cause:** Nothing asked whether the missing manifest's snapshot was still in the table.
- **Fix:** A step that fails on a missing file is done again on the current version, if a snapshot has left the table meanwhile.
- **Test:** `test_a_command_outlives_the_expiry_of_the_snapshot_that_it_has_loaded`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** One more load before such an error.
