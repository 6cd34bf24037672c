# `--unique` dropped a result's distinct strings

- **Found by:** an independent tester (a model).
- **How it showed:** Merged with CSV by a key with no type, `4.10` was dropped for `4.1`, and `7` for `007`.
- **Cause:** The watch on duplicates passed over every row of Parquet.
- **Fix:** It compares the strings that the two rows would be stored with. To sort such a key as text was rejected: merges that are right today would
  be refused.
- **Test:** `test_a_merge_drops_no_distinct_string_of_a_result`, in `tests/interop/test_columns_values.py`.
- **Cost:** Two more conversions for each duplicate in a mixed input (reasoned).
