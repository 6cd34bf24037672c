# A line inside the quotes of a bad record became a row

- **Found by:** an independent tester (a model).
- **How it showed:** One Latin-1 byte, or a field too many, in a record of three lines gave a row with the id 77.
- **Cause:** A malformed record ended with its first line.
- **Fix:** One whose quotes are sound is set aside whole, and no file is divided within it.
- **Test:** `test_a_line_inside_the_quotes_of_a_bad_record_is_no_row`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
