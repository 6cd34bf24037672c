# A merge with JSON loosens declared strings in a struct

- **Found by:** an independent tester (a model). It is a regression of 0.9.1.
- **How it showed** (measured): Parquet declares `u.v` a string, and is merged with JSON that has a time there. A sort of that result under `u.v > '2026-03-01'` left out `2026-03-01 00:00:00`, with exit 0. 0.9.0 keeps it, and has this fault only at the top level.
- **Cause** (by reading): [The mark of nested guesses](nested-strings-lose-their-mark.md) takes the text's side of a mixed field, though the Parquet's side declares it.
- **Fix:** [A stored string is a string](../one-schema.md), so no mark changes a comparison.
- **Test:** `tests/interop/test_stored_strings.py`.
