# A column after the sample had a name that was already bound

- **Found by:** an independent tester (a model).
- **How it showed:** A late member `"u.n"` was null to `--where` and `--unique`, and stayed under `--drop`. A late `dt` was hidden by `--partition-by
  dt=day(ts)`. `append --drop user.email` committed a late column of that very name.
- **Cause:** Only the sample was searched for a column that wins over a path, or that a period would hide.
- **Fix:** Every record and footer is, and one stops the job. A name that a table drops again, and that the sample lacks, is dropped in both meanings.
- **Test:** `test_a_late_column_with_the_name_of_a_nested_field_stops_the_job`, `test_a_late_column_with_the_name_of_a_period_stops_the_job`,
  `test_a_dotted_column_is_dropped_from_a_week_whose_sample_lacks_it`, in `tests/interop/test_columns_names.py`.
- **Cost:** None for a name that the last record had (reasoned).
