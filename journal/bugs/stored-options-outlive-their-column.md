# Stored options kept a column's old type and name

- **Found by:** an independent tester (a model).
- **How it showed:** After `compact --type`, `append` set `199.99` aside for a stored `decimal(4,2)`, and a stored key `code:number` dropped `007` for `7` in a column of strings. After another engine renamed a key, `append` stopped, and its advice added a wrong column.
- **Cause:** Only types had field ids, and they lapsed only with the id, which a promotion keeps.
- **Fix:** Version 2 of `skysort.feed` has the id of every column that an option names, and of those around it. One function turns the stored options into those for the present columns. A decimal takes the column's digits, a key's type lapses with its id, and names follow a rename. `--select` and `--drop` hold under both names, since the feed may have either. Version 1 gets its keys' ids from its sort order.
- **What is left:** A stored `--where` names the input's columns, and is not rewritten. A week that lacks its column is refused.
- **Test:** `test_a_stored_decimal_widens_with_its_column`, `test_a_stored_key_takes_its_columns_new_type` and `test_stored_options_follow_a_renamed_column`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** 0.11.0 refuses to append to a table that has version 2.
