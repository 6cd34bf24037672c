# A restored table refused its week

- **Found by:** an independent tester (a model).
- **How it showed:** `append` made the id of a sort that the lost history had committed and trimmed, and said to choose another OUTPUT.
- **Cause:** Only old and lost ids counted as spent.
- **Fix:** So does one whose folder has checksums.
- **Test:** `test_a_week_is_taken_again_after_its_commit_was_trimmed_and_then_lost`, in `tests/interop/test_iceberg_restoring.py`.
- **Cost:** One HEAD for each batch.
