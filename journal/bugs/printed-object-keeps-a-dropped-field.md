# A week of CSV kept a dropped field that was printed otherwise

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `append --drop u.email` stored the emails with exit 0 if a field of CSV had them as pandas prints a dict, `{'email': ...}`, or if JSON had the name with an escape.
- **Cause:** [The check](fields-out-of-reach-in-strings.md) looked only for the name between double quotes.
- **Fix:** It undoes escapes, and looks for the name where a member's stands, in any quotes or none. Such a row is bad.
- **Limits:** An object that is printed without its names, as Spark's `{pro, a@x}`, has nothing to go by.
- **Test:** `test_nor_in_a_week_of_csv_for_a_tables_column_of_json` in `tests/interop/test_merges.py`, and the test in `crates/tables/src/text/printed.rs`.
- **Cost** (reasoned): Each such field is copied three times.
