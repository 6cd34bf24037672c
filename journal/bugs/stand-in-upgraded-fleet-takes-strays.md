# With one copy, a fleet from before 0.4.0 never learned to refuse another fleet's folder

- **Found by:** the author of the [earlier fix](stand-in-one-copy-foreign-folder.md), and a review by a model.
- **How it showed:** After an upgrade from 0.3.0, one store of three started on a stray folder. The first store, which had been started with
  `--declare-lost`, was told that it was behind. 20 of 30 objects gave 404, and stayed lost when the right folder was back (measured; now 0).
- **Cause:** Only an empty shard drew a lineage. A witness with none still called a shard behind, and the shard believed it.
- **Fix:** A folder that has no lineage takes one from the names of its blobs and its count of changes, so a backup that is up to date gets the same.
  A witness or index that knows no lineage calls a shard that holds less foreign, which empties nothing and asks again.
- **Test:** `an_upgraded_fleet_refuses_an_old_folder_of_another_and_takes_its_own_backup` in `crates/local-cloud/tests/store/copies/single.rs`.
- **What is left** (reasoned): The first start itself. The index then knows only a count. A stray folder with a higher one looks just like a sound one
  that took changes while its index was down, so to refuse it would shut out a fleet that was stopped under load.
  `a_folder_of_another_fleet_is_not_served_if_an_earlier_version_wrote_both` shows this, and is expected to fail.
- **Cost:** An old disk from before the upgrade must be emptied before `--declare-lost` takes it. So must one that an earlier version has changed since.
