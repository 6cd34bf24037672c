# `append` rounded whole numbers into a column of floats

- **Found by:** a review of the fixes for 0.7.0 (by a model).
- **How it showed:** CSV's `1e22` was stored as 9999999778196308361216, and so was `100000000000` rounded if a fraction stood beside it.
- **Cause:** A double needed only to print as its float does, and a large float is printed with zeros for its last digits.
- **Fix:** A whole number must be its float exactly, as an integer had to.
- **Test:** `test_a_whole_number_is_not_rounded_to_a_float` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** Text that was exported from floats above 16,777,216 may be refused, until the table's column is widened to `double`.
