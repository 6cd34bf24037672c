# The first binding lost rows that the last release kept

- **Found by:** an independent tester (a model), before any release had it.
- **How it showed:** `IS NULL` missed `NA` among booleans, in a result's partition of nulls, and under `--partition-by`. `s IN (200, 'NA')` lost `NA`.
  JSON's `""` was a bad number, and a condition of over 16 columns was refused.
- **Cause:** Text was bound wherever a conversion stores strings. A partition's guessed text counted as the user's, one bare literal made numbers of a
  column of words, and columns that shared their signs were always in doubt.
- **Fix:** The sample is bound by the kinds of its values. Only the user's own request, and literals with none in quotes beside them, give a type. A
  result's partitions give theirs.
- **Limits:** A conversion stores booleans beside `NA`, and times with and without an offset, as strings. A filter of that result takes `NA` for text.
- **Test:** `test_a_word_is_null_among_figures_that_no_one_type_stores`, `test_the_partition_of_nulls_has_nulls`,
  `test_an_empty_string_of_json_is_no_bad_number`, `test_a_condition_may_have_more_columns_than_have_signs_of_their_own`, in
  `tests/interop/test_columns_where.py`.
- **Cost:** None.
