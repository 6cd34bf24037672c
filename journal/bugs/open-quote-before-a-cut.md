# An open quote hid the rows of a cut file

- **Found by:** an independent tester (a model).
- **How it showed:** 2,891 whole rows were in no count.
- **Cause:** The open record went into the note of the cut.
- **Fix:** The job fails if a whole line after the quote could be a row. To read on would make rows of a value that is cut.
- **Test:** `test_an_open_quote_hides_no_rows_before_a_cut`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
