# A column of nulls decided a key's type

- **Found by:** an independent tester (a model).
- **How it showed** (measured): pandas writes an empty column as doubles. If only such files were sampled, other files' strings were sorted as numbers, and `--unique` dropped `42` for `0042`. Beside a file of nulls or of no rows, the numbers of CSV became strings, with `10` before `9`. All with exit 0.
- **Cause:** The result's type goes by the files that have values. The key's went by the declared one, and nothing compared the two.
- **Fix:** Without a sampled value, a table's strings decide, or else the text beside the files, and only then the declared type. After the first pass, the job is refused if it made numbers or times of some Parquet file's strings in that way. The error names `:text`.
- **Not built:** To ask for a type at once. A sparse column is usually declared rightly, and those jobs work.
- **Test:** `test_a_key_keeps_no_type_of_sampled_nulls_if_other_files_have_strings` and the next three in `tests/interop/test_columns_values.py`.
- **Cost** (reasoned): The refusal costs a first pass. Numbers in CSV need `:text` beside Parquet whose only strings are in files that the sample misses.
