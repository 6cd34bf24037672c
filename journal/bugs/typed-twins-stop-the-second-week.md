# A week with only one of `fee` and `Fee` was refused (partly open)

- **Found by:** an independent tester (a model).
- **How it showed:** The table had a `--type` for each. The next week failed with "--type names `Fee` twice".
- **Cause:** Both inherited names were matched, ignoring case, with the week's one column.
- **Fix:** For a table, types that differ only in case are matched exactly.
- **Still open:** A twin is numbered by the order of the week's names, and not as the table has it. So a week with only `Fee` is refused, with nothing committed. `test_it_may_have_only_the_one_that_the_table_has_numbered` is expected to fail.
- **Test:** `test_a_week_may_have_one_of_two_typed_spellings`, in `tests/interop/test_given_types.py`.
- **Cost:** None.
