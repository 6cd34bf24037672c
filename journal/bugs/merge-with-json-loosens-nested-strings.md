# A merge with JSON loosens declared strings in a struct (open)

- **Found by:** an independent tester (a model). It is a regression of 0.9.1.
- **How it showed** (measured): Parquet declares `u.v` a string, and is merged with JSON that has a time there. A sort of that result under `u.v > '2026-03-01'` left out `2026-03-01 00:00:00`, with exit 0. 0.9.0 keeps it, and has this fault only at the top level.
- **Cause** (by reading): [The mark of nested guesses](nested-strings-lose-their-mark.md) takes the text's side of a mixed field, though the Parquet's side declares it.
- **Not fixed:** No fix has been tried. The mark stays, since without it a plain weekly merge of JSON alone lost rows.
- **Test:** `test_declared_strings_in_a_struct_are_still_compared_by_their_bytes_after_a_merge_with_json` in `tests/interop/test_columns_known_issues.py` is expected to fail.
