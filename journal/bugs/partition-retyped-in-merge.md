# A result's partitions took the type of other files

- **Found by:** an independent tester (a model).
- **How it showed:** The strings `07` and `F` became 7 and false, and 5 s equalled 5 ms.
- **Cause:** Folders were typed by the other files, whatever the result's schema said, and durations were left to folders.
- **Fix:** Such folders keep their type, and then widen or disagree as any column does. Durations stay in the files.
- **Test:** `test_a_partition_keeps_its_type_in_a_merge`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
