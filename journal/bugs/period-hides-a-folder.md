# A period's folders hid a column of the input

- **Found by:** An independent tester (a model).
- **How it showed:** Files under `dt=2026-01-05/`, their day of arrival, lost that value under `--partition-by 'dt=day(ts)'`, and nothing said so.
- **Cause:** Such folders were always taken to repeat the period, as an earlier result's do.
- **Fix:** Each row is compared with its folder. If they differ, the job asks for `--drop dt` or another name. To refuse every such folder would stop the many feeds that lose nothing.
- **Test:** `test_a_period_does_not_hide_a_folder_with_another_value` in `tests/interop/test_results_by_manifest.py`.
- **Cost:** A sort of late rows, or of folders such as `dt=20260105/`, needs `--drop dt`. A table that exists can have no column with the name of its partition, so its feed goes on as before.
