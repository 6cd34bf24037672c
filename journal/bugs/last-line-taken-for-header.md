# A last line was taken for the header

- **Found by:** the property test `what_is_inferred_can_be_read`, at 20,000 cases.
- **How it showed:** `a,b` above `"\ra"` gave no rows.
- **Cause:** A header wins if the rows after it have its width, which is true of any last line.
- **Fix:** A last line does not win over a wider one.
- **Test:** `test_a_last_line_that_has_the_keys_name_makes_no_title_of_the_header`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
