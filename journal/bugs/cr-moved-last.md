# A field that ended in CR became the last of its row

- **Found by:** an independent tester (a model).
- **How it showed:** The result failed its own `verify`.
- **Cause:** It was copied bare, and a reader takes that CR for a part of the line's ending.
- **Fix:** It gets quotes. Where there are none, it is a bad row.
- **Test:** `test_a_field_that_ends_in_cr_gets_quotes_when_it_becomes_the_last`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
