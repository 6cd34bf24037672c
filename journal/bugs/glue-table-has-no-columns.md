# `register` made a Glue table with no columns

- **Found by:** an independent tester (a model).
- **How it showed:** Glue's entry had only a location. Public reports say that Athena cannot query such a table; that was read, not run.
- **Cause:** The request left the columns out.
- **Fix:** It lists them in Hive's types, with their field ids.
- **Test:** `test_glue_is_given_the_table_by_its_own_api`, in `tests/interop/test_iceberg_register.py`.
- **Cost:** None.
