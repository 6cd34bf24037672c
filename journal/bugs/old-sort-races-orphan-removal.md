# A week-old sort was committed while Spark deleted it

- **Found by:** an independent tester (a model).
- **How it showed:** An `append` was killed before its commit. The next week's ran beside `remove_orphan_files`, which had already chosen those files.
  It exited 0, and the table could not be read.
- **Cause:** The files were there when it looked.
- **Fix:** A batch whose record is over a day old, by the store's clock, is sorted again.
- **Limits:** A cleaner must spare files for longer than a day and one run, as Spark's three days do.
- **Test:** `test_a_sort_that_is_old_enough_to_be_removed_as_orphans_is_done_again` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** That sort is paid for twice.
