# An erased value stayed unnamed in a folder that only an earlier release wrote to

- **Found by:** an independent tester (a model).
- **How it showed:** a table of 0.11.0 had left its `write.data.path`. After `delete`, the first `expire` counted the data file that stayed there, and the next named nothing. Bad rows and records there were never named.
- **Cause:** only noted folders are searched, and those releases noted none.
- **Fix:** `expire` notes each folder in which a snapshot shows one of the table's sorts. On every run it names that folder, and counts in `outside_files` what those sorts have left there.
- **Not chosen:** to delete it. [A copy's files lead to its original](expire-of-a-copy-deletes-the-original.md), and such sorts name no home.
- **Test:** `test_what_stays_in_a_folder_that_only_an_earlier_release_wrote_to_is_told_of_each_time`, in `tests/interop/test_iceberg_clones.py`.
- **Cost** (counted): one more listing for each such folder. The run that finds one reads the manifests twice.
- **What is left:** nothing leads to a folder whose every file has left the snapshots before this release's first `expire`.
