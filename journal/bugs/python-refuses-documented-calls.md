# Python refuses documented calls, and ignores a misspelt `None`

- **Found by:** independent testers (models).
- **How it showed:** `append(keep=["a", "b"])` and `Result("db.t", catalog=URL)` raised errors. `max_cots=None` passed.
- **Cause:** `keep` was not among the lists. A table's name was made a local path. `None` gave the program no word to judge.
- **Fix:** `keep` is a list, and a name in a catalog stays as it is. The program is asked once about each name that is `None`.
- **Not built:** The manual's table also offered `dataset()` for an Iceberg table, which the package has always refused, since pyarrow reads by name and knows no delete files. The manual now says so.
- **Test:** `tests/package/test_options.py`.
- **Cost:** One short process for each such name, once in an interpreter.
