# A folder's `4.1` joined the `4.10` of a result of 0.3.0

- **Found by:** a developer (a model), as a limit of the [fix for merges](bug-merge-joins-folder-values.md).
- **How it showed** (measured): `--unique` dropped the rows of `v=4.1/` for those that 0.3.0 had sorted from `v=4.10/`, with exit 0. So it did for `dt=01` and `dt=1`.
- **Cause:** Those manifests do not say how their folders were spelt, and a merge took that to mean that there had been none.
- **Fix:** The record of the old job lists its files, so a merge reads the spellings from it (`recall_spellings`). If that record is gone, or the job was itself a merge, some are unknown.
  The column is then marked, and so is one that a value with several spellings has joined: a fraction, a boolean, or a whole number whose padding the record does not show.
  `--unique` by such a column is refused, in this merge and in later ones.
- **Tests:** `crates/cli/tests/jobs/old_spellings.rs`, on results that 0.3.0 wrote.
- **Cost** (reasoned): One listing and one or two reads for each such result. `--unique` by a column of fractions is refused after an old merge, even if no two folders were equal.
- **Limits:** A result that an earlier version made from that result alone does not show that the column came from folders. It is a column of numbers like any file's own.
  Nor does a merge by 0.4.0 show that it took in such a result. To doubt all of those would refuse sound merges whose notes are whole.
  Whole numbers of two digits or more, and times, are taken to have had one spelling.
- **Wrong guess:** That nothing could tell. The manifest cannot, but the record beside it can.
