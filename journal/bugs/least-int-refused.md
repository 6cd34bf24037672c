# -2147483648 could not join a table's `int`

- **Found by:** an independent tester (a model).
- **How it showed:** From CSV it failed the job, and from int64 it was a bad row.
- **Cause:** The limit was on the number's size, and two's complement has one more below zero.
- **Fix:** A cast has a least value and a limit.
- **Test:** `test_the_least_int_joins_a_tables_ints`, in `tests/interop/test_given_types.py`.
- **Cost:** None.
