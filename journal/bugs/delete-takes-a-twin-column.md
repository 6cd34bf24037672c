# `delete` judged old files by a column in another case

- **Found by:** an independent tester (a model).
- **How it showed:** A table had `email`, and another engine added `Email`. `delete --where "\"Email\" = 'x'"` removed a row whose `Email` was null.
- **Cause:** A table's files get the table's names by their ids. But options were then matched with the sampled files' names, ignoring case.
- **Fix:** Options are matched with the table's own columns, and its files are searched for that very spelling.
- **Test:** `test_a_tables_column_is_not_taken_for_its_twin_in_another_case`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** None.
