# `--type` was ignored on some columns of Parquet, and on a table as INPUT

- **Found by:** two independent testers (models).
- **How it showed:** `c=int64` left uint64 and int32 as they were, and `c=text` UUIDs. `sort TABLE --type n=double` wrote int64. Looking for more showed the same of bytes, of nested fields, and of a table's new columns.
- **Cause:** All integers counted as `int64`, and all bytes as `text`. A type that widens the stored one was left to other files or to a table, whether or not any had it. A table's own columns were also the result's.
- **Fix:** One function says whether a field is just as the type stores it. Any other is converted or refused, unless a sampled file or the table has that very type. A source table's columns take the given types.
- **Test:** `test_a_column_of_parquet_gets_its_very_type`, `test_or_else_it_is_refused`, `test_a_tables_new_column_gets_its_given_type` and `test_a_sort_of_a_table_applies_its_types`, in `tests/interop/test_given_types.py`.
- **Cost:** A nested `--type` that changed nothing is now refused.
