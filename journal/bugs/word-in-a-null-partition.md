# `--where` skipped the null partition that had its word

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): CSV with `5` and `NA` in `k` was partitioned by `k`. On that result, `k = 'NA' OR k = 5` left out the `NA` row with exit 0, though it keeps it of the input.
- **Cause:** The row lies in the folder for null and keeps its word. Only under `LIKE` was a partition read for how its rows may spell the value.
- **Fix:** It is also read if the condition compares the column with a word that the result may have taken for a null.
- **A regression:** At first that held for results of Parquet too, which keep no word, and for the same sort of a result that 0.9.0 had committed, which then passed for another job. An independent tester (a model) found both.
- **Test:** `test_a_word_is_found_in_the_null_partition_of_a_result_of_text` and the last in `tests/interop/test_results_as_input.py`.
- **Cost** (reasoned): Such a condition skips no folder of that name.
