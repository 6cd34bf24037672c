# A local resume committed before the folders of a killed run were synced

- **Found by:** an independent tester (a model).
- **How it showed:** After a kill between the naming of a stage and the sync of `_job/`, the resume named the outcome first, in 2 of 4 traces.
- **Cause:** The sync before the commit covered OUTPUT and the folders above it, but not `_job/`, `_rejected/` or those of partitions.
- **Fix:** It covers every folder under OUTPUT but `_work/`.
- **Test:** `a_flush_covers_every_folder_that_outlasts_a_job` in `crates/store/src/files/mod.rs`. It shows which folders are synced; no test cuts the power.
- **Cost:** Reasoned: one sync for each folder, of which nearly all are clean.
