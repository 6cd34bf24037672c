# A result's guess covers another program's strings (open)

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Last week's `v` had only nulls. In a merge with Parquet that declares strings there, `v > '2026-03-01'` left out `2026-03-01 00:00:00`, with exit 0. One sort of both weeks compares bytes, and keeps it.
- **Cause:** A column of nulls is stored as strings, and counts as a guess. That mark holds for all the merge's files, whose strings are then compared as instants.
- **Fix:** None has been tried at the top level. [Nested nulls have no such mark.](nested-strings-lose-their-mark.md) Without it a merge of Parquet would refuse a `--type` for that column, which works today (reasoned). `--type v=text` gives the right rows.
- **Test:** `test_declared_strings_are_compared_by_their_bytes_after_a_week_of_nulls` in `tests/interop/test_columns_known_issues.py` is expected to fail.
