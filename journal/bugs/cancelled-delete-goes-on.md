# A cancelled `delete` went on

- **Found by:** an independent tester (a model).
- **How it showed:** A `delete` had taken up a stopped one's job. `cancel` of that exited 0, and the `delete` sorted again and removed the rows.
- **Cause:** Every final error of an inherited batch was swallowed, so that a fresh batch had the last word.
- **Fix:** `cancel` marks the batch as cancelled, and that verdict ends any command that works on it.
- **Test:** `test_cancel_ends_a_delete_that_has_taken_up_a_stopped_ones_job`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** None.
