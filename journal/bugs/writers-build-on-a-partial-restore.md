# Writers built on a table that was half restored

- **Found by:** an independent tester (a model).
- **How it showed:** With `metadata/` not yet restored, `append` began a new table in the folder. With only the last versions missing, it committed a version that the restore then wrote over, and `expire` deleted the files of the missing compaction.
- **Cause:** A missing hint, or missing metadata, was taken to mean that there had been no later commit.
- **Fix:** Where no hint vouches for the last version, a writer looks for a finished sort or a list of taken files that is neither open, lost nor in that version, and stops if there is one. To give up lost commits, the operator now writes a number in the hint, where deleting it had been enough. `expire` deletes a rewrite's parts only if the table has recorded its commit or its loss.
- **Wrong guess:** That sorts and lists are sign enough. A second tester showed that the deletion of a whole partition leaves neither, so a list of manifests with a later sequence number counts too, unless a sort is open.
- **What is left:** Missing commits that only other engines made leave no sign that skysort knows. Nor does a restore that has brought nothing of them yet.
- **Test:** `test_a_restore_in_the_order_of_names_loses_nothing_wherever_it_pauses`, `test_no_command_deletes_a_listed_file_whatever_a_restore_has_yet_to_bring` and `test_the_way_on_from_lost_commits_works_and_expire_names_their_sorts`, in `tests/interop/test_iceberg_restoring.py`. `test_a_table_does_not_go_back_behind_its_hint` follows the new advice, with the same checks.
- **Cost:** Only a folder with no hint is searched.
