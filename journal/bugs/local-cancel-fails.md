# `cancel` of a local job failed beside running workers, and on a full disk

- **Found by:** an independent tester (a model).
- **How it showed:** "Directory not empty", or no room for the outcome, with nothing freed.
- **Cause:** A race of `remove_dir_all` with workers was final, and nothing was deleted before the outcome.
- **Fix:** The removal is tried again. On a full disk the intermediates go first, since they can be made again.
- **Test:** `a_folder_is_removed_though_workers_still_write_there` in `crates/engine/src/store/files/mod.rs`. The full disk needs a mount of its own, and has no test here.
- **Cost:** None.
