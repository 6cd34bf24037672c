# After an expiry, one replacement blocked those of other days

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** in a table with no partitions, or with new ones, `--replace` of any other day was refused.
- **Cause:** [without its condition](replacement-record-keeps-erased-values.md), a record reached every file of another spec, and every file of a spec with no fields.
- **Fix:** partitions are compared by the fields that both specs have. A committed replacement never reaches the files of another append.
- **Test:** `test_an_erased_condition_blocks_no_other_day`, in `tests/interop/test_iceberg_replacing.py`.
- **What is left:** a rewritten file that no shared field sets apart is still taken to have its rows. `--include` gets past that.
