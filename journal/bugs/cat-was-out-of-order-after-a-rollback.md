# `cat` was out of order after a rollback

- **Found by:** an independent tester (a model), with a random history.
- **How it showed:** After a `compact` was rolled back, `cat` printed runs of floats around zero one after the other. So it did with any key after a rollback across `compact --by`.
- **Cause:** The order of such floats was in a table's property, which the compaction cleared and no rollback restores. And `cat` printed the files that were not in the table's order after the others, as they were.
- **Fix:** The file's entry in the manifest has that order. `cat` sorts the rows of any file that is not in the table's order, and merges them with the rest by their age.
- **Test:** `test_cat_is_in_order_after_a_compaction_is_rolled_back` in `tests/interop/test_iceberg_ages.py`.
- **Cost (reasoned):** `cat` reads all the wanted rows of a partition's unsorted files before it prints one. Beyond 128 MiB they wait in the temporary folder, as JSON.

## A boolean key

A review (by a model) saw that a boolean key is a number in one place and text in another. No failure came of that. `test_a_boolean_key_is_looked_up_verified_and_compacted` passes on 0.11.0 too.
