# After a restore, one disk from before it erased the writes made since

- **Found by:** an independent tester (a model).
- **How it showed:** A fleet was restored from a cold backup and took 40 writes. Then one store came up on the disk that it had before. With two
  copies and a restart of the fleet, all 40 gave 404 and 120 abandoned objects were back. With one copy, that store's 16 gave 404 (measured).
- **Cause:** A restore forks the history within one lineage. Terms and versions were plain counts, so the longer branch passed for the later.
- **Fix:** A term's number is at least the time in milliseconds. With one copy, a change's version is at least the time of its store's start in
  microseconds. The abandoned disk is then an old disk, which both schemes already handle. The Spin model lets a candidate take any unused
  number, so it is unchanged, as are the stored formats. Terms and versions still grow if a clock is wrong.
- **Tests:** `a_disk_from_before_a_restore_erases_no_later_write` and `with_one_copy_it_is_not_served` in
  `crates/local-cloud/tests/store/copies/restores.rs`. Three tests in `single.rs` now write the stray folder last, so that it still has the higher version.
- **What is left:** With one copy, a store that has had no write since the restore still has the backup's version, and its abandoned disk looks like
  one that took changes while its index was down. `nor_is_it_if_the_store_has_had_no_write_since` shows this, and is expected to fail. To raise the
  version at every start would close the gap, but one start would then make an up-to-date backup an old disk, which can only be declared lost
  (reasoned). Nor does the fix help if a clock was set back past the restore, or if the abandoned disks ran as a fleet again later. That
  needs each disk to keep the ids of its past terms, a change of the formats and of the model, which was not tried.
- **Cost:** A store that is behind reports two versions, where it gave two counts. After `--declare-lost` a store counts on from 71 minutes ahead of
  its clock. So a lost disk whose last change was never acknowledged is kept out only if its clock was less than that ahead, and a restore
  within that time is not told apart.
