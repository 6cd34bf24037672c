# `cat --key` missed nested keys, booleans and bytes

- **Found by:** two independent testers (models).
- **How it showed:** With exit 0, `cat` found no row for a nested UUID or float, for `True` in a converted CSV, and for Python's `b"ann"` in a key of text. `first_values` had a nested UUID as damaged text.
- **Cause:** The type of a key was sought by its name among the top-level columns, and a miss meant text. Python sent bytes as hexadecimal text, whatever the key was.
- **Fix:** `key_columns` follows each key's path in the stored schema, for `cat`, `files` and the manifest. Bytes travel as bytes. A boolean is `true` or `false` in any case, or a usage error. In a result of text, a word for null finds the nulls, which had the same fault.
- **Failed first:** Such a word was a null at the end of a range too, so `--from '""'` gave no rows. A tester (a model) found that.
- **Test:** `tests/package/test_look_ups.py`, a law over 13 types, nested and not.
- **Cost:** Only a job of protocol 9 gets the new `first_values`, since an earlier one's lost manifest must be made again byte for byte.
