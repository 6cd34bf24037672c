# A partition was lost beside its twin

- **Found by:** an independent tester (a model).
- **How it showed:** A result that had `Type`, and was partitioned by `type`, lost `type` when it was sorted again.
- **Cause:** The column was left to the folders, and a file's own column wins over those in any case.
- **Fix:** Such a result keeps the column in its files. One that did not is refused as an INPUT, and `cat` still prints it whole.
- **Test:** `test_a_partition_beside_its_twin_comes_back`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
