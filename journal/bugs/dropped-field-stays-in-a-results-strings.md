# A merge kept a dropped field in a result's strings

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Last week's CSV had JSON in its field `u`. A merge of that result with JSON Lines under `--drop u.email` exited 0 and kept last week's emails, if the new `u` had nothing else.
- **Cause:** Two excuses. Workers trusted the driver with every result, and the driver let strings pass if no sampled Parquet had the field, since the text beside them might have a column of that very name.
- **Fix:** Workers, who have the whole job's names, refuse any strings with values where an option looks for a field. The error names `--drop u`, which the test follows.
- **A regression:** The first fix assumed that no earlier job can have dropped a field from strings. One with `--type u=text` can, as an independent tester (a model) found. The driver now tells workers which results had that `--drop`.
- **Not built:** To cut the field out of the strings. Nothing says that they are JSON, and it would change their bytes.
- **Test:** `test_a_merge_keeps_no_dropped_field_in_a_results_strings` and the next in `tests/interop/test_results_as_input.py`.
- **Cost** (reasoned): A result whose `u` has only plain words is refused too, as any other such file was. The refusal comes in the first pass.
