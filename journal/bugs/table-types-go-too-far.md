# Three fixes for weeks and structs went too far

- **Found by:** independent testers (models), before any release had it.
- **How it showed:** The folder `m=NULL/` gave a word and then a null. `--drop` of a struct's only field failed beside a column that was no struct. A
  week whose key of booleans had only nulls was refused.
- **Cause:** A remembered `NULL` was not asked. The mark of an emptied struct was widened as a value. Such a key took its order from the table, which
  is that of text, and so became strings.
- **Fix:** A remembered word stays one. A mark counts only beside a struct. The key takes the table's booleans too.
- **Test:** `test_the_folder_null_stays_a_word_in_a_table_that_has_it_as_one`, `test_a_struct_may_lose_all_its_fields_beside_a_column_that_is_none`,
  `test_a_week_may_have_only_nulls_in_a_key_of_booleans`, in `tests/interop/test_columns_values.py`.
- **Cost:** None.
