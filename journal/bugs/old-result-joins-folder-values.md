# A folder's `4.1` joined the `4.10` of a result of 0.3.0

- **Found by:** a developer (a model), as a limit of the [fix for merges](merge-joins-folder-values.md).
- **How it showed** (measured): `--unique` dropped the rows of `v=4.1/` for those that 0.3.0 had sorted from `v=4.10/`, with exit 0. So it did for `dt=01` and `dt=1`.
- **Cause:** Those manifests do not say how their folders were spelt, and a merge took that to mean that there had been none.
- **Fix:** The record of the old job lists its files, so a merge reads the spellings from it (`recall_spellings`). If that record is gone, or the job was itself a merge, some are unknown.
  The column is then marked, and so is one that a value with several spellings has joined: a fraction, a boolean, or a whole number whose padding the record does not show.
  `--unique` by such a column is refused, in this merge and in later ones.
- **Tests:** `crates/cli/tests/jobs/old_spellings.rs`, on results that 0.3.0 wrote.
- **Cost** (reasoned): One listing and one or two reads for each such result. `--unique` by a column of fractions is refused after an old merge, even if no two folders were equal.
- **Limits:** Whole numbers of two digits or more, and times, are taken to have had one spelling.
- **Wrong guess:** That nothing could tell. The manifest cannot, but the record beside it can.

## So it did once that result had been sorted again

- **Found by:** the same developer, as a limit of that fix.
- **How it showed** (measured): Version 0.4.0 sorted the old result again. A merge of that with `v=4.1/` under `--unique` dropped the new row, with exit 0.
- **Cause:** Such a result does not show that `v` came from folders. Its part is byte for byte that of a sound result whose file had a column `v` of its own, sorted as often,
  and the manifests differ only in the job's id (measured with 0.3.0 and 0.4.0). The lack of a note was taken for proof that there had been no folder.
- **Fix:** Since the two cannot be told apart, both are doubted. A result now says when its notes are complete (`has_all_notes`). An earlier one counts as complete if the record of its job
  shows that no input was a result. Any column of any other may have been a folder. If a folder's value with several spellings joins it, `--unique` by that column is refused, then and in later merges.
- **Tests:** `a_result_that_an_earlier_version_sorted_again_keeps_its_folders_apart`, which was expected to fail, and the two after it in the same file.
- **Cost** (reasoned): One listing and one or two reads for each earlier result of JSON or Parquet. After a sound merge by 0.5.0 or earlier, or a sort whose `_job/` is gone, `--unique` by a folder of fractions is refused too.
- **What is left:** If *neither* side shows that the column was a folder, as with two such results, nothing does. To doubt those would refuse `--unique` by any number in every merge of earlier merges.
  The job's record names its inputs, but they may be gone, and a sort reads nothing that it was not given. The docs state it: stored numbers are equal by value.
  Without `--unique` no row is lost: the two values sort as one number, as they are stored.
- **Checked** by an [auditor](../checking-the-changed-tests.md#changes-since-050) (a model): Agreed that the two results do not show it. Their merge drops a row with exit 0 (measured). But to leave that is a choice.
  **A small fix is left to try:** refuse `--unique` by a key of doubles if one of several inputs is a result whose notes are not complete. That spares whole numbers, though not `012` beside `12`, and loses no row.
  It would also refuse sound merges of earlier merges, whose users may have no raw folders left.
- **Not taken.** Every weekly merge by doubles under `--unique` that 0.5.0 has made would stop, with no way on. The old bug needs folders that differ only in a fraction's spelling, and two sorts by old versions.
