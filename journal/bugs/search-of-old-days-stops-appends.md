# The search of old days stops an append, and hides its plan

- **Found by:** an independent tester (a model), in the fix for [own values](../own-values-and-folders.md).
- **How it showed:** Another type, format or key, or one bad line, in days that `--where` ruled out stopped `append`. With `--replace`, `--dry-run` said that no rows would go, and the run removed some.
- **Cause:** The search was one sort of those files, with the command's keys and held to the table. A dry run planned the first job, which was that search.
- **Fix:** The search sorts by the folder's column, keeps no other, and sets aside rows that cannot be read, since no append could take them. If its files cannot be read together, they are divided by extension and then in halves. Only a file that fails alone stops the command, which then names `--exclude`. A dry run says how much is searched, and plans the append.
- **Test:** `test_old_days_need_fit_neither_the_table_nor_each_other_and_are_still_searched` and the one after it, in `tests/interop/test_own_values.py`.
- **Cost:** Each division adds two jobs, in every run (reasoned). A dry run's cost leaves the search out. A row there that is malformed or not UTF-8 is reported only once its file is taken.
- **Wrong guess:** that any bad row may be set aside. A passing row that spelt the folder's column in another case was a bad key of the search alone, and was missed. Its key now takes any case, and a passing row that it cannot keep stops it.
- **Still open:** `sort` reads such files as part of its input, so their drift stops it.
