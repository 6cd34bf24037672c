# The advice on a dropped column stored one week's filter

- **Found by:** an independent tester (a model).
- **How it showed:** An error said to pass `--drop email --remember`. Added to a command with `--where 'week = 2'` or `--include 'week0/*'`, that stored the filter too, and every later week gave no rows, with exit 0.
- **Cause:** `--remember` stores all of a run, and the advice did not look at what else the run had.
- **Fix:** The job is told which of the run's options are not stored yet. If there are any, the advice is `--drop email` alone, and it names what `--remember` would add.
- **What is left:** A user who passes `--remember` all the same stores the filter, as that option says. One of the testers' scripts does so, and passes only because the error now names the filter.
- **Rejected:** `--remember=drop`, which is a new option; and refusing `--where` beside `--drop --remember`, which the manual allows.
- **Test:** `test_the_advice_on_a_dropped_column_stores_no_filter_of_that_run`, in `tests/interop/test_iceberg_stored_options.py`.
- **Cost:** None.
