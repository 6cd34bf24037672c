# Guessed strings inside a struct passed for declared ones

- **Found by:** two independent testers (models). The first left it as a lead.
- **How it showed** (measured): In a merge, `u.x IS NULL` left out a row whose `NA` the same merge stores as null. Nested times with offsets were compared and sorted by their bytes, and `1000` came before `5`. All with exit 0, and right at the top level.
- **Cause:** The list of a result's guessed strings had only its top-level columns.
- **Fix:** It has the fields of structs too, so one rule holds for both.
- **Wrong guess:** That keys could be left as they were, to spare them a refusal. The second tester's times were then out of order.
- **A regression:** A field of only nulls counted as a guess too, so another program's strings there were compared as times, and a row was lost. An independent tester (a model) found that. [At the top level it is an older bug.](guess-covers-declared-strings.md)
- **Limits:** A merge of Parquet by 0.9.0 or earlier handed no such mark on. Beyond 500 guessed strings, a merge hands on only the nested ones that an option names.
- **Test:** `test_a_word_that_a_merge_stores_as_a_null_is_one_to_the_condition` and the next, and `test_nested_nulls_are_no_guess_of_strings`, in `tests/interop/test_results_as_input.py`.
- **Cost** (reasoned): A nested key of such figures now needs its type. Each task carries the names.
