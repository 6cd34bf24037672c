# After a week of nulls, a folder's numbers were stored as strings

- **Found by:** an independent tester (a model), as a regression from 0.8.0.
- **How it showed** (measured): One week had only `dose=__HIVE_DEFAULT_PARTITION__/`. Its merge with JSON in `dose=2.0/`, `dose=7/` or `dose=true/` stored a string, and the next merge with numbers was refused. With Parquet in those folders, 0.8.0 did that too.
- **Cause:** A result stores a column of nulls as strings, for want of a type, and folders take the type of the sampled files' own column.
- **Fix:** Such a column gives no type if the sampled part has no value there, and the manifest of each result with those strings tells of none.
- **Not built:** To go by the sampled parts alone. A result that the sample misses may have `A7`, and `dose=7/` must still join that as a string.
- **Limits:** A merged result tells only what its folders had. If it has no notes on them, or is partitioned by the column, its strings still decide.
- **Test:** `test_weeks_of_nulls_give_a_folder_no_type` and the next in `tests/interop/test_results_as_input.py`.
- **Cost** (reasoned): The driver reads each result's profile once for each name of a folder. The rules for reading rows have a new edition, so the same sort of a result of 0.9.0 lists its input twice.
