# A result of JSON became one row under a new key

- **Found by:** An independent tester (a model).
- **How it showed:** A week renamed `event_id`, and the refusal advised another `--by`. `sort old week new --by eid --unique` then kept one of the old result's 50,000 rows, with exit 0. `verify` agreed.
- **Cause:** A part of JSON never counted as a file that lacks the key, since a result sorts its nulls into parts of their own. Nothing asked whether the whole result had the key.
- **Fix:** [The first pass notes](../options-need-their-columns.md) which keys each result of JSON has, unless it was sorted by them all. If it lacks one, no row may go as a duplicate of a null.
- **Test:** `test_the_rows_of_a_result_without_the_key_are_no_duplicates` in `tests/interop/test_needed_columns.py`.
- **Cost:** A split's label grows by one number. It has room for 32 such results under one key. Further ones share bits, and can hide each other's lack.
