# A record that was set aside changed the types

- **Found by:** an independent tester (a model).
- **How it showed:** One with a name twice made JSON of integers, and added a column.
- **Cause:** The name was noticed halfway through learning from the record.
- **Fix:** Under `--max-bad-rows` it is sought first, in a record that may change a type.
- **Test:** `test_a_record_with_a_name_twice_changes_no_type`, in `tests/interop/test_columns_values.py`.
- **Cost:** One more walk over each such record (reasoned).
