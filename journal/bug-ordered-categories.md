# Ordered categories became unordered

- **Found by:** the developers, who documented it. An auditor (a model) saw that it had no fix and no test.
- **How it showed** (measured): pandas read `small < medium < large` back from a result as a category with no order, and without its unused values.
- **Cause:** Arrow's note says only that there is an order. Readers take it from each dictionary page, and a result's dictionaries followed its rows, so the [claim was dropped](parquet-rows.md).
- **Fix:** The first pass notes the dictionary of each row group of such a column in the file's profile. If all agree, and no page had values outside its dictionary, every dictionary of the result starts with that list,
  and the note says that it is ordered. Row groups of only nulls, and files without the column, have no say. Otherwise the category is unordered, as before.
- **Tests:** `test_an_ordered_category_keeps_its_order` and the three after it in `tests/interop/test_engines.py`. pandas, DuckDB and Polars read the result.
- **Cost** (reasoned): Each row group repeats up to 16 KiB for such a column, and files whose lists differ each have a profile of their own.

## What is left

A category of over 1,000 values or 16 KiB, or inside a list or a struct, still becomes unordered. Its values are right. Longer lists would have to be carried for every file that has another one, which was not tried at scale.
`test_a_long_ordered_category_keeps_its_order` is expected to fail.
