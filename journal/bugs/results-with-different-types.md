# Results whose columns got different types were refused with no way on

- **Found by:** independent testers (models).
- **How it showed** (measured): One week's column of only nulls became strings, and the next week's became integers. Their merge was refused, and the error said only to rewrite one of them.
- **Cause:** Each conversion takes its types from its own input, and Parquet files that differ in a type are not converted.
- **Fix:** The merge is still refused, with nothing committed. If a file is a result's, the error now names the column, both files and the `--type` with which to convert them again, and says that `cat` gives the text if that is gone.
- **Tests:** `results_whose_types_differ_are_refused_with_a_type_that_merges_them` and `a_result_beside_one_of_instants_is_refused_with_a_sort_that_joins_them` in `crates/cli/tests/jobs/text_merges.rs`. They follow the advice to a merged result.
- **Wrong guess** (measured): That one `--type` always makes two results alike. `timestamp` gives a zone only where a value has one, so beside instants the error says to sort all the text in one job.
- **Cost** (reasoned): The user converts again. No conversion of one Parquet type to another was added.
