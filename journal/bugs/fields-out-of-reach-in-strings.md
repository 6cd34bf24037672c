# Three more ways for an option to pass over a field inside JSON

- **Found by:** an independent tester (a model).
- **How it showed:** With exit 0, `--drop u.email` kept the emails of one result among 14, and of a week of CSV in a table. `--select u.plan` made null of every `u` that Parquet had as strings.
- **Cause:** Workers trusted every result that the sample missed. CSV was checked only against structs, and Parquet only if it called its strings JSON.
- **Fix:** The driver judges each such result by its manifest. Strings of Parquet are refused where other rows have the object. In a table's CSV, a row is bad if it has JSON with a dropped field's name where that could lie.
- **Regressions:** The first fix went by names alone. An independent tester (a model) found that it refused a flat `user.email` beside `user`, an empty field of CSV, and a merged result whose `u` was always null. The next tester found that `[deleted]` passed for JSON.
- **Limits:** Two ways were left, [in a result's strings](dropped-field-stays-in-a-results-strings.md) and [in CSV](printed-object-keeps-a-dropped-field.md). Both have been closed since.
- **Test:** `test_nor_is_a_field_out_of_reach_in_a_result_that_the_sample_misses` and the next four in `tests/interop/test_merges.py`.
- **Cost** (reasoned): A file whose `u` has only plain words is refused too. So is an unsampled result that was made from Parquet whose `u` was always `{}`.
