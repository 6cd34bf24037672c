# A pattern hid a broken or unfinished result

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--include '*.csv'`, a result that had lost its parts was passed over, and the job committed 1 of 3 rows.
- **Cause:** A folder with no parts counted only if the patterns chose a part that ends in `.dat`.
- **Fix:** Every extension of a part is tried, and then the names that the manifest lists.
- **Test:** `patterns_do_not_hide_a_broken_result` in `crates/cli/tests/jobs/merges.rs`.
- **Cost:** An unfinished job with no parts yet is refused if the patterns would choose a part of any format in its folder.
