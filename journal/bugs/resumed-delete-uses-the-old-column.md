# A resumed `delete` went by a column's former name

- **Found by:** an independent tester (a model).
- **How it showed:** A `delete --where 'user = 42'` was killed, and another engine gave the name `user` to another column. Run again, it removed rows by the old one.
- **Cause:** A stopped rewrite was taken up whatever had become of the columns, but its condition and its keys are names.
- **Fix:** A batch notes its schema. One that changes rows is taken up only under that schema, and any rewrite is lost once one of its names leads to another field id.
- **Test:** `test_a_stopped_delete_is_not_taken_up_once_its_name_leads_to_another_column`, `test_a_delete_fails_if_its_name_goes_to_another_column_meanwhile`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** A stopped `delete` sorts again if a column has been added.
- **Wrong guess:** That a plain `compact` should need the same schema too. It then threw away a finished sort whenever a week brought a column, as a fault scenario showed.
