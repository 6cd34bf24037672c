# Taking an earlier result as ready runs

Reasoned, not built. An earlier result among the INPUTs is still sorted again.

## What it would gain

`skysort simulate --size SIZE --keys clickstream --kill 1% --slow 1% --scratch-buckets 16`, one seed:

| job | simulated | of which the last pass |
| --- | --- | --- |
| 10 TB, which is what 9 TB sorted and 1 TB new cost today | 169 s and $4.58 | 73 s |
| 1 TB | 28 s and $1.04 | 11 s |

The new terabyte is ready for its last pass after 17 s. A last pass over all ten would end at about 90 s, if it kept its pace. That is a floor: today it reads packed records, and a result's files are plain.

## The design

The earlier result is one more source of the last merge, and no part of the splits.

- **Cuts.** The manifest has each file's first key and size, so a file is a *block* of that source. Cuts should fall on those keys. Then one cell reads a whole file, and its CRC-32 proves the reading.
  A cell is at most its share plus a block of each source, so it must have room for its share and a whole old file, or store several files, as [a partitioned cell](partitions.md) does.
- **Skew.** If many new rows fall within one old file's keys, several cells each read that file and keep their range. New rows after the last key, as with time, need no old file at all.
- **Order.** Equal keys go by source, so a result in the middle of the INPUTs must stay between the groups of the files around it.
- **The proof.** The manifest's totals join the group's. For fixed-width records and text they are of the same bytes that the merge takes. For Parquet they are of converted rows, so they hold only while the
  schema does not widen. `--where`, `--select`, folder columns or another key type rule the shortcut out. The merge's own check of order catches a result that is not sorted as it says.
- **Changed input.** The files stay pinned in the job's record, and are read with `If-Match`.

## What stands in the way

- A merger reads only framed blocks of its own job. A table's file needs a decoder in the last pass, whose memory no budget has.
- `Sources` is all runs or all groups, and a lost source asks for a repair, which an input file cannot have.
- Splits, batches, `Job::bytes` and the proof of the input's size all take every pinned file to be sorted.
- A Parquet result's profile and census come from splits. They would have to come from the manifest.
- The planner and the simulator's merger need a last pass that is larger than the passes before it.

A table that grows by partitions needs none of this, since a new week touches only its own folders.
