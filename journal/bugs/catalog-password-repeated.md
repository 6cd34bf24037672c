# A password in `--catalog` was repeated in errors and the log

- **Found by:** an independent tester (a model).
- **How it showed:** `https://ann:secret@host` appeared whole in both.
- **Cause:** The URL was printed as given.
- **Fix:** The user and the password are cut out at once. No request ever sent them.
- **Test:** `test_a_password_in_the_catalogs_url_is_not_repeated` in `tests/interop/test_iceberg_commits.py`.
- **Cost:** None.
