# `clean` missed a part that a partitioned result never had

- **Found by:** testing before 0.7.0, in which it is mended.
- **How it showed:** A finished result under `--partition-by` lost its manifest. `cancel` and `clean` did not store it again, and said that a part outside any folder did not exist.
- **Cause:** The clean-up deletes the lists of each cell's files. A cell with no list was sought under the name that it would have without partitions.
- **Fix:** A listing of the folders stands in for those lists. The manifest is stored only if it has the committed CRC, so a lost file cannot go unnoticed. Of a cell with no file at all, the error says that its list is lost.
- **What remains:** Local files have no labels, and a cell with no rows leaves nothing to list. As without partitions, only the same sort mends such a result.
- **Test:** `a_lost_manifest_is_stored_again_only_if_all_its_files_are_there` and the test after it, in `crates/cli/tests/jobs/partitions.rs`.
- **Cost:** One more listing of the parts, only when the manifest and the receipts are both missing (reasoned).
