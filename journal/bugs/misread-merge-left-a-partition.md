# A misread merge left a file in a partition that no row has

- **Found by:** an independent tester (a model).
- **How it showed:** A bit flipped in a partition's value, and the merger was killed. The job exited 0 with a sound manifest, but readers of the folders saw a row that no input has. `clean` said that no job had made the file.
- **Cause:** A file of the job was deleted only if the manifest listed another edition of it.
- **Fix:** After the commit of a merge with partitions or ties, and in `clean`, the job's unlisted parts are deleted. That takes the job's record, its committed manifest, and every listed file of the same cell, so a file that someone has moved stays.
- **Test:** `test_a_partitioned_merge_is_made_again[in the partition]` in `tests/interop/test_misread_merges.py`.
- **Cost:** Such a merge lists its parts once more: one request for each 1,000.
