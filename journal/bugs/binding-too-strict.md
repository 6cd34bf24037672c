# The first binding changed or refused sound jobs

- **Found by:** an independent tester (a model), before any release had it.
- **How it showed:** `price > '20'` compared text if the column had `9.5` and `9.50`. `a = '7'` stopped for a late word though no row changed. `ok =
  1` made bad rows of booleans. `phone_1` and `phone_2` were taken for twins. A key of floats failed the new check beside text with no values.
- **Cause:** A column was bound as text whenever a conversion would store strings. Unknown and false counted as different outcomes. A literal's type
  excluded booleans. Any second number counted as a renamed twin. Such a key was sorted as doubles and stored as floats.
- **Fix:** Such fields are numbers, and only to equate two spellings stops the job. An outcome counts only if it could keep a row. A boolean may meet
  a number. A twin's number must be new, and above its partner's place. That key is stored as doubles.
- **Limits:** Once such a column is stored as strings, a literal in quotes is compared with it by its bytes.
- **Test:** `test_unevenly_padded_numbers_are_ordered_as_amounts_but_not_equated`, `test_a_row_that_either_type_leaves_out_stops_nothing`, in
  `tests/interop/test_columns_where.py`. Also `test_a_file_may_lack_one_of_several_numbered_columns` and
  `test_a_key_of_floats_sorts_beside_text_that_has_no_value_of_it`.
- **Cost:** None.
