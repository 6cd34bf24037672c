# `compact --unique-by` chose by an order that had been cut short

- **Found by:** an independent tester (a model).
- **How it showed:** A feed kept the latest row of each id with `--by id,ts:desc --unique-by id`. `compact --unique-by id` then kept the oldest, if `ts` was empty in the first week, or a string that was sorted as a time.
- **Cause:** A table's sort order ends before a key that Iceberg cannot state, or that has no column yet. The compaction went by that order alone.
- **Fix:** Where the stored keys go on beyond the table's order, [the search for duplicates](../storing-a-rows-age.md#duplicates-by-another-column) sorts by them all. Its result is no file of the table's, so it needs no order of Iceberg's.
- **Test:** `test_duplicates_are_chosen_by_the_keys_that_the_tables_order_lacks` in `tests/interop/test_iceberg_ages.py`.
- **Cost (reasoned):** Two narrow sorts more, in such a table.
