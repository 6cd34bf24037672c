# A week that renamed a key became one row

- **Found by:** Three independent testers (models).
- **How it showed:** Under an inherited `--unique`, `append` kept 1 of 1,000 rows whose files called the key otherwise, and took those files. Under a remembered `--where` it kept none. A renamed timestamp sent the week to the partition of nulls.
- **Cause:** The table's own columns counted as seen, and a missing column is null.
- **Fix:** [The first pass notes which columns the files have](../options-need-their-columns.md). The job stops if all the new files lack one, or if rows would go as duplicates of a null while some file lacks the key.
- **Test:** `tests/interop/test_needed_columns.py`. One case of `test_a_weeks_first_row_is_not_taken_for_its_header` appended a file without the key under `--unique`, and now expects the refusal.
- **Cost:** The refusal comes after the first pass, or for one file among others after the last, and the next command needs `--restart`. A first try refused a missing column of a plain partition too, which loses nothing and is allowed again.
