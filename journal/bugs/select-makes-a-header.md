# `--select` made a header of a row

- **Found by:** an independent tester (a model).
- **How it showed:** `key,value,3` was refused under `--select key,value`.
- **Cause:** The record was checked again after it had lost fields.
- **Fix:** It is checked once, whole.
- **Test:** `test_selected_fields_that_have_their_columns_names_are_a_row`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
