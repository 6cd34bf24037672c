# A result's guess covers another program's strings (partly open)

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Last week's `v` had only nulls. In a merge with Parquet that declares strings there, `v > '2026-03-01'` left out `2026-03-01 00:00:00`, with exit 0. One sort of both weeks compares bytes, and keeps it.
- **Cause:** A column of nulls is stored as strings, and counted as a guess. That mark holds for all the merge's files, whose strings are then compared as instants.
- **Fix:** A column that has only nulls in a conversion of JSON Lines is no guess, [as a nested one is none](nested-strings-lose-their-mark.md). It keeps the mark if a `--type` names it, since a merge of Parquet would otherwise refuse that option.
- **Tried in vain** (measured): The same rule for CSV. It passed the 378 nearby tests, but a conversion's profile does not tell a null from `""`, which is stored as a string. After a week of `""`, a merge with CSV then sorted `10` before `9`, with exit 0. Of 156 merges, it changed 18, and 8 of those then differed from one sort of both weeks, all after such a week. With JSON alone, this fix and [that of sorted words](sorted-words-become-nulls.md) change 10, and each agrees with the one sort.
- **Still open:** A week of nulls from CSV, from folders or from text beside Parquet, and a week that has guessed strings. The first needs the profile to note `""`. The last needs a mark for each file and a type for the column that no sample decides (reasoned, not built). `--type v=text` gives the right rows.
- **Test:** `test_declared_strings_are_compared_by_their_bytes_after_a_week_of_nulls` in `tests/interop/test_results_as_input.py`, which fails without the fix. The next one guards the week of `""`. `test_declared_strings_are_compared_by_their_bytes_beside_guessed_ones` in `tests/interop/test_columns_known_issues.py` is expected to fail.
