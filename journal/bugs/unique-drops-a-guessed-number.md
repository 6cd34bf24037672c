# `--unique` dropped a row by a guessed type

- **Found by:** Reviewers (models). Tests had been written to expect two of the three cases.
- **How it showed:** A folder `07` went for a `7` that had been converted from a column. `4.0` went for `4` once either was Parquet. In a table, `4.10` went for `4.1`.
- **Cause:** The notes on spellings covered only short fractions and the digits of folders, and a table has none.
- **Fix:** No note is trusted for a fraction. If a key is stored as fractions that may have been text, and nobody named its type, the first duplicate stops the job and asks. Any column of text may have had a single digit, so a padded folder beside it asks too.
- **Test:** `tests/interop/test_spellings.py`. Its tests that one spelling of a fraction needs no type now expect the question, and the law of orders answers it with `--type x=double`.
- **Cost:** Such a key needs `:number`, or in a table `--type COLUMN=double`, even where all its values had one spelling. A table's integers still take a later run's folder `07` as 7, since months are written so, and `compact --unique-by` then counts it as equal to an earlier `7`.
