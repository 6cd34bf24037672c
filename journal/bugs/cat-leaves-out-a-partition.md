# `cat` and `dataset()` lost a partition's column or its type

- **Found by:** two independent testers (models).
- **How it showed:** After a merge of `Country` and `country`, `cat` printed no such column. `dataset()` gave a category of integers, or a duration, as strings.
- **Cause:** Both sought the level's name in the schema exactly, and Python took every type that it did not know for strings.
- **Fix:** Both go by the key's path. Python knows durations, and refuses any other type that folders cannot give.
- **Test:** The last two of `tests/package/test_look_ups.py`.
- **Cost:** None.
