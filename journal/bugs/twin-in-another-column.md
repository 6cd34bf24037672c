# A later week put a twin's values in another column

- **Found by:** an independent tester (a model).
- **How it showed:** A table had `URL` as `URL_4`. A week with one more column added `URL_5`, and a week of two files, or one after a column was
  dropped, filled `url`.
- **Cause:** The check knew one number for a twin, none above the count of columns, and not the spellings that CSV's headers lose when they are
  matched.
- **Fix:** It refuses a second number, goes up to the table's last id, and sees the headers that are read before the job.
- **Limits:** A table does not record which columns were renamed. So a real `address_2` beside `Address` still makes a later `address` be refused.
- **Test:** `test_a_twin_of_a_later_week_enters_no_other_column`, in `tests/interop/test_columns_names.py`.
- **Cost:** None.
