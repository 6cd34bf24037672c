# Another program's `NA` becomes null in a later merge (partly open)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): A Parquet file's strings in one column are all `NA`. Beside a file with numbers there, it is refused. Once it had been sorted alone, the merge of that result stored nulls, with exit 0, though `--where` took them for strings.
- **Cause:** The rule for a week that a conversion had to store as strings went by the writer in a file's footer, which is skysort after any sort.
- **Fix:** A sort of Parquet alone names all its guessed columns in its manifest. In its parts, words are now nulls only in those. A merge hands its workers these names for each such result, as `table.guesses.strings_by_job`. So the merge is refused beside Parquet's numbers, and keeps the `NA` beside text, as one sort of both weeks does.
- **Still open:** Nested fields, since the list lacks those in lists, those beyond 500 and those of a merge by 0.9.0. To go by it would refuse merges that are right today (reasoned, not built). A result that was sorted from Parquet and text together, or whose manifest is not beside its parts, has no such list.
- **Test:** `test_another_programs_strings_do_not_become_nulls_once_they_have_been_sorted` in `tests/interop/test_results_as_input.py`, which fails without the fix. The next one guards the words that were guessed. The test of the same name in `tests/interop/test_columns_known_issues.py` has the nested and the mixed case, and is expected to fail.
- **Cost** (reasoned): Each task carries those names. A converted column of `NA` that has lost its mark before a sort of Parquet, by `--type x=text` or by a copy without the manifest, is now refused beside numbers.
