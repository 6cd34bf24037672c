# INPUTs that were typed by hand were refused as a star's

- **Found by:** an independent tester (a model). It came with the [fix for hidden folders](star-takes-hidden-folder.md), and is in no release.
- **How it showed** (measured): `sort b/_sorted b/new out` was refused although `_sorted` was a result, with the advice to name a result.
  So was `sort a/_work/proj/a.csv a/new.csv out`.
- **Cause:** A result was doubted like any folder, and any two files at different depths were taken for matches of `**`.
- **Fix:** An INPUT that is a result is never doubted. Files at different depths are doubted only if their paths share a name below the folder where they part,
  as `t/_old/dt=1/a.csv` and `t/dt=1/b.csv` do.
- **Tests:** `a_result_can_be_named_whatever_its_folder_is_called` and `files_at_different_depths_come_from_a_star_only_if_they_share_a_name` in
  `crates/cli/tests/jobs/choosing.rs`. Both of the tester's cases are sorted (measured).
- **Cost** (reasoned): As in 0.5.0, `t/*` takes a result in `t/_sorted`, and `t/**/*.csv` takes hidden files that share neither a depth nor a name with the others.
  Nothing tells these from the same paths typed by hand.
  `a_star_takes_no_hidden_result_beside_its_own_input` and `two_stars_take_no_hidden_file_of_another_depth_and_name`, in the same file, are expected to fail: each doubles a row, with exit 0 (measured).
- **Tried for `t/_sorted`, and not kept** (measured): To doubt a result like any hidden folder. That stops the doubled row, but again refuses the typed `t/_sorted t/new`, with advice that cannot be followed.
  Only whether the result was made from the files beside it tells the two apart. Its manifest does not name its input, and to read its job's records for that was not tried.
