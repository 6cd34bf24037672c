# The bounds of strings were read as numbers

- **Found by:** two independent testers (models).
- **How it showed:** `delete --where 'a <= b'`, with numbers in `a` and `100`, `7` and `900` in `b`, took the whole file unread. `sort` skipped row groups with matches. With the sides swapped, both were right.
- **Cause:** The bounds of `b` were taken by bytes, and then read as the other side's kind.
- **Fix:** Two bounds are compared only if they are of one kind.
- **Test:** `test_the_bounds_of_strings_decide_no_comparison_by_value`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** Files and row groups under such a comparison are read.
