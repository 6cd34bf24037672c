# `LIKE` on booleans gave every row the verdict of the first

- **Found by:** an independent tester (a model).
- **How it showed:** `delete --where "paid ILIKE 'true'"` emptied a table of which 2 rows in 5 matched, with exit 0. `sort` of Parquet kept all rows or none.
- **Cause:** Values between the same two literals share one cached verdict. A pattern is no literal, so true and false shared one.
- **Fix:** A column that meets a pattern gets no such steps, whatever its type.
- **Test:** `test_a_pattern_tells_true_from_false`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** Those booleans are judged one at a time. Not measured.
