# A file was listed under the wrong day, or with an order that it lacked

- **Found by:** an independent tester (a model).
- **How it showed:** `1965-03-04 23:59:59.999` was listed under the 5th, so a scan of its day missed it. A file with 0, -0, 0 claimed to be sorted.
- **Cause:** The `iceberg` crate rounds seconds towards zero. A job takes -0 for 0, where Iceberg puts it first.
- **Fix:** Hours and days are worked out here. A file claims an order by floats only if its bounds leave out zero. The list of taken files keeps the
  order of the others, so that `compact` does not rewrite them each time.
- **Test:** `test_the_last_second_of_a_period_before_1970_is_in_that_period` and the next, in `tests/interop/test_iceberg_batches.py`.
- **Cost:** Such files claim no order, even if they have only one kind of zero.
