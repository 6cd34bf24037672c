# `append(unique=False)` still drops rows

- **Found by:** an independent tester (a model).
- **How it showed:** A table had stored `--unique`, and Python's `unique=False` succeeded without the duplicates.
- **Cause:** `False` gives no word, and no word means to inherit.
- **Fix:** `append` refuses `False` for the four switches that a table stores, unless it has `no_inherit=True`.
- **Test:** `tests/package/test_options.py`.
- **Cost:** It is refused for a table that has not stored the switch too, since the package cannot see what is stored. Pass `None`.
