# `_` in `LIKE` matched no letter of Latin-1

- **Found by:** an independent tester (a model).
- **How it showed:** `name LIKE 'Jos_'` left out `José` in a CSV of that encoding.
- **Cause:** `_` was one character of UTF-8.
- **Fix:** Each byte that is not UTF-8 counts as one character. Letting `_` take any high byte was the first idea, but `__` would then match one `é` of UTF-8.
- **Test:** `test_a_pattern_takes_a_byte_of_latin_1_for_one_letter`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** A value that does not match is checked for being UTF-8. In an encoding of several bytes for a letter, `_` still takes one byte.
