# `--type` changed the values of floats

- **Found by:** three independent testers (models).
- **How it showed:** Under `--type n=int64` the float 123456792 became 123456790. `compact --type x=text` made `0` of -0.0, and one string of 0.1 and a widened float's 0.10000000149011612.
- **Cause:** The text to convert came from the sort key of the file's own type.
- **Fix:** A float gives all its digits if the new type has the places for them. Otherwise it gives its shortest, so 0.1 still fits `decimal(9,2)`. A table's floats become the text of the doubles that they equal, since the table may have widened them.
- **Test:** `test_a_float_is_converted_as_the_number_that_it_is` and `test_floats_that_a_table_has_widened_become_the_text_of_its_doubles`, in `tests/interop/test_given_types.py`.
- **Cost:** A table's float 0.1 becomes `0.10000000149011612` even if it was never widened. The job does not know the column's former type.
