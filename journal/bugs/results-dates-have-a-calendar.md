# A result of Spark 2 files refused later dates

- **Found by:** an independent tester (a model).
- **How it showed** (measured): A merge was refused for the calendar of a folder's `dt`.
- **Cause:** A result's dates claimed its file's calendar.
- **Fix:** In skysort's own files, a column whose statistics start after 1900-01-01 claims none.
- **Test:** `a_results_dates_have_no_calendar_unless_they_are_early`.
- **Cost** (reasoned): Those statistics are decoded.
