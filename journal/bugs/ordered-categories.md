# Ordered categories became unordered

- **Found by:** the developers, who documented it. An auditor (a model) saw that it had no fix and no test.
- **How it showed** (measured): pandas read `small < medium < large` back from a result as a category with no order, and without its unused values.
- **Cause:** Arrow's note says only that there is an order. Readers take it from each dictionary page, and a result's dictionaries followed its rows, so the [claim was dropped](../parquet-rows.md).
- **Not fixed.** The values are right. [DuckDB keeps less](../numbers-stay-numbers.md#compared-with-duckdb-and-left-as-it-is), so the docs state it as a rule.

## A fix that took unbounded memory was undone

- **The attempt** (c2c56fd): The first pass noted each row group's dictionary, of up to 1,000 values, in the file's profile. If all agreed, every dictionary of the result started with that list. pandas then read the order back.
- **Found by:** an independent tester (a model).
- **How it showed** (measured): 114 MB in 10,000 row groups, each with its own list. In three runs, 8, 5 and 16 workers of 128 MiB were killed for memory. The driver took 746 MiB, and 40 before. `_job/` kept 186 MB, and 8 kB before.
- **Cause:** Each distinct list made a schema of its own, which workers, the driver and the stages kept outside any budget.
- **Why it was undone** (reasoned): To drop a column's lists once two differ would bound a split. But the driver reads the profiles of all a batch's splits at once, so it would still hold a list for each split and column.
  A bound needs digests in the profiles and another way to fetch the one list. The old bug loses no value, so it is the lesser one.
- **Test:** `test_ordered_categories_that_differ_do_not_swell_the_records_of_a_job` in the same file. On the first input, no worker is killed now, the driver takes 42 MiB and `_job/` has 8 kB (measured).
