# Another program's `NA` becomes null in a later merge (open)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): A Parquet file's strings in one column are all `NA`. Beside a file with numbers there, it is refused. Once it has been sorted alone, the merge of that result stores nulls, with exit 0, though `--where` takes them for strings.
- **Cause:** The rule for a week that a conversion had to store as strings goes by the writer in a file's footer, which is skysort after any sort.
- **Fix:** None has been tried. The rule could go by the manifest's list of guessed strings, but that list can lack nested fields, whose merges would then be refused.
- **Test:** `test_another_programs_strings_do_not_become_nulls_once_they_have_been_sorted` in `tests/interop/test_columns_known_issues.py` is expected to fail.
