# `expire` passed over sorts' folders in silence

- **Found by:** an independent tester (a model).
- **How it showed:** An erased user stayed, unnamed, in a former `write.data.path`, in the record of a `delete` that woke late, in a sort whose commit had been given up, and in bad rows after the list of taken files was lost. So did the rows of snapshots that another writer's clock had dated ahead, and of a file with a doubled slash.
- **Cause:** It looked only in today's folder for data, and said nothing of a folder that it could not prove to be the table's.
- **Fix:** Every folder that the table writes to is noted in `_skysort/folder-*`, and listed. [The first way of finding them lost data](expire-of-a-copy-deletes-the-original.md). A sort that the table has recorded as committed or lost is cleared. Any other is named in `unknown_sorts`, on every run. `young_snapshots` counts what the cutoff has spared.
- **What is left:** `outside_files` is told only by the run that expires their snapshots. A folder that only an earlier release wrote to is not searched.
- **Test:** `test_the_folders_that_a_table_has_left_are_cleared_too`, `test_a_record_that_a_late_writer_stores_goes_with_the_next_expiry` and `test_snapshots_that_are_too_young_are_told_of`, in `tests/interop/test_iceberg_leftovers.py`. The doubled slash has only its tester's script.
- **Cost:** Sorts of another table that shares the folder are named too.
