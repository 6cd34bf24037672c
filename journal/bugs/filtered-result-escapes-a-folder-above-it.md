# A filtered result escapes a folder above it (open)

- **Found by:** an independent tester (a model).
- **How it showed:** Results that `--where "env='prod'" --drop env` had made lay in `env=test/` and `env=prod/`. A merge with that condition kept both, where 0.11.0 kept one.
- **Cause:** [The fix for skipped periods](merge-skips-periods-of-its-history.md) exempts such a result from every folder, and not only from its own partitions.
- **Fix:** None yet. The fix stays, since the bug that it mends loses rows. The exemption should cover only the folders below the result's manifest.
- **Test:** `test_a_folder_above_a_result_is_judged_though_the_same_condition_has_made_it`, in `tests/interop/test_needed_columns.py`, is expected to fail.
- **Cost:** None.
