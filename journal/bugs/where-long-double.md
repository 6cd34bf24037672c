# `--where` took two spellings of one double for two values

- **Found by:** an independent tester (a model).
- **How it showed:** `depth >= 9.1` lost `9.0999999999999996`, and the other way round.
- **Cause:** Fields and literals were exact decimals, even in a column of doubles.
- **Fix:** Beside a double, a fraction is its nearest double. If later rows make a decimal of the column, and rounding has changed a comparison, the
  job stops.
- **Test:** `test_to_filter_while_converting_is_to_convert_and_then_filter`, in `tests/interop/test_columns_where.py`.
- **Cost:** None.
