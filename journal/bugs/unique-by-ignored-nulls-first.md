# `compact --unique-by` ignored an order with nulls first

- **Found by:** an independent tester (a model), on a table that Spark had ordered.
- **How it showed:** The first row in the table's order had a null, and was dropped for a later one.
- **Cause:** A sort has nulls last, and the table's order was read without its `null-order`.
- **Fix:** It is refused with nothing committed, if a column that chooses among duplicates has nulls first, and some file may have a null there. The message names the `--by` that makes nulls last. Keys with nulls first would be a new feature.
- **Test:** `test_duplicates_are_not_chosen_by_an_order_that_has_its_nulls_first` in `tests/interop/test_iceberg_ages.py`, which also runs that advice.
- **Cost:** Such a table can keep its first rows only by another engine.
