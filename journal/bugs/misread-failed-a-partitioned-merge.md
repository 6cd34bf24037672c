# One misread bit failed a partitioned merge for good

- **Found by:** an independent tester (a model).
- **How it showed:** After three more last passes the job failed with "the proof failed". Nothing wrong was committed.
- **Cause:** The repair named each part without its partition's folder. So it matched no file, and no next edition was stored.
- **Fix:** The driver lists the job's files, and names the last edition of each. Receipts would not do, since a killed worker's files are in none.
- **Test:** `test_a_partitioned_merge_is_made_again` in `tests/interop/test_misread_merges.py`.
- **Cost:** One listing after a failed proof.
