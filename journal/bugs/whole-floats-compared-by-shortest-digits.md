# A float was unequal to the number that it holds

- **Found by:** an independent tester (a model).
- **How it showed:** `single = 123456792` and `wide <= 4611686018427387904` left out the rows with just those values.
- **Cause:** A float was compared by its sort key, which has its shortest digits: 123456790.
- **Fix:** A whole float is compared by all its digits. A literal with a point or an exponent is rounded to the column's width, and a float beside a column of doubles is the double that it equals.
- **Test:** `test_a_float_equals_the_whole_number_that_it_holds`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** `single = 123456790` no longer finds that float, though DuckDB would round the literal. Digits alone may be an id, so they are never rounded.
