# Two sorts of a table were refused with no way on

- **Found by:** an independent tester (a model).
- **How it showed:** After another tool widened the key from float to double, `compact` failed and advised options that it lacks. `sort TABLE --select` of only newer columns said to leave a file out.
- **Cause:** Only the sampled files could make doubles of a key, and not the table. A row with no column cannot be passed on.
- **Fix:** A key that the table has as doubles is sorted as those. A file with none of the kept columns passes its first one on under the name of a dropped column, and its rows come out as nulls.
- **Test:** `test_a_key_may_have_been_widened_from_floats_to_doubles` and the one after it, in `tests/interop/test_iceberg_compact.py`.
- **Cost:** That first column is read and shuffled for nothing.
