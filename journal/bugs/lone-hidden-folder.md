# A hidden `_backup_v=1/` with no partition beside it was sorted

- **Found by:** an independent tester (a model), who tried the [fix of hidden copies](staging-folders-become-rows.md).
- **How it showed** (measured): Beside `a.csv`, its rows were sorted too, with exit 0. Version 0.3.0 skipped it.
- **Cause:** Such a folder was doubted only beside a sibling with `=` in its name.
- **Fix:** All the files of a partitioned table lie in folders of the same names. So an INPUT is refused, with both ways on, if some of its files are in a `_name=value/` and another is not.
  Empty files do not count, nor do parts of a result that has the column. To skip the folder would lose a true partition such as `_day=2/`.
- **Tests:** `a_folder_that_may_be_hidden_is_neither_sorted_nor_skipped_in_silence` and `a_result_that_has_their_column_casts_no_doubt_on_partitions` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): One pass over the listing for each such name. Files from before a table got `_day=` folders must be named as an INPUT of their own, and [locally](star-takes-hidden-folder.md) those folders must be sorted first.
