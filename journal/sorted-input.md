# Merging a sorted input in one pass

Reasoned, not built. An earlier result among the INPUTs is still sorted again. This page is the design, against the code that has [`Dataset`](one-dataset.md) and [pieces](pieces-of-a-file.md).
A *ready run* is an INPUT that is already in the job's order. It skips the first two passes, and is one more source of the last merge.

## What it can gain

These are whole jobs of 6d13babc, by `skysort simulate --kill 1% --slow 1%` with seed 0. The last pass runs from its first start to the manifest.

| job | seconds | dollars | the last pass starts at | and takes |
| --- | --- | --- | --- | --- |
| `--size 10TB --keys clickstream`: 9 TB sorted and 1 TB new, today | 170.7 | 5.48 | 95.7 | 75.0 |
| `--size 10TB --keys uniform`, whose last pass reads plain records, as a ready run's would | 223.2 | 6.50 | 147.0 | 76.2 |
| `--size 10TB --keys clickstream --compress zstd` | 121.6 | 4.96 | 93.2 | 28.4 |
| `--size 1TB --keys clickstream`: the new rows alone | 30.7 | 1.12 | 16.7 | 14.0 |
| the same with `--passes 2` | 76.8 | 1.16 | 52.4 | 24.4 |
| `--size 1TB --keys uniform` | 36.6 | 1.14 | 22.0 | 14.6 |
| `--size 10TB --keys sorted`: input in key order, today | 220.0 | 6.15 | 147.0 | 73.0 |

So reading plain records costs the last pass about a second: its upload is the limit, at a floor of 63.6 s. The options for 9 TB and 1 TB add up from those rows (arithmetic):

| option | seconds | verdict |
| --- | --- | --- |
| the new rows' two passes, then one merge with the ready run | 16.7 + 76.2 = 93 | **Build this.** |
| the same, with an old and a new result in zstd | 16.7 + 28.4 = 45, if expanding costs no more than unpacking | The user's choice of format. It needs step 3. |
| the new rows' runs go straight into that merge | 52.4 + 76.2 = 129 | A merger's streams allow only 761 runs, so only as many workers sort. |
| download the old files while the new rows are sorted | no gain | Every range of keys needs all the new rows, and the upload is the limit. |

The target of 82 s is not reached by the merge alone. 11 s must come from the small job's start and barriers (16.7 s, where the links need 8) and from the last pass's edges and repairs (12.6 s over its floor). Those are every job's losses too.
Ten ready runs of 1 TB need no first pass: about 3 s of start and cuts, and 76 s.

## The survey

An INPUT is ready if it is a whole result, and `Dataset::of_result` gives the job's own order:

| records | must be equal |
| --- | --- |
| fixed-width | the record's size, and the key's offset and size |
| rows | the format, the keys with their pins, the partitions, `Table::order_version`, and the dialect or the Parquet profile. No option may change a row: `--where`, `--select`, `--drop`, `--type`, `--null`, folder columns. |

Any other is sorted, and the plan says which and why. The planner also rates sorting a small ready run, since each source costs every merger a stream.

`Inputs::choose` already finds each result's manifest. A ready one's files leave the `Roster`. The job's record gets `ready: Vec<ReadyRun>`: the folder, the manifest's `Hashed`, its totals, and how many pinned files come before it.
That pins a million files in 100 bytes, since the manifest has each file's CRC. Workers read it in pages, through `Indexed`, as `Output::within` does. A resume compares the `Hashed`.

Equal keys go by source, so no split, batch or group may span a ready run's place. `Splits` must end a split there, and `StagePlanner` a group. With the ready run first or last, as in a weekly merge, nothing changes.

## The last merge

`Sources` gets a variant that lists sources in order, each a merged group, a run or a ready run. Only the last stage uses it. `Group::totals` and `bytes` include the ready runs', and `Expected::read` their totals.
With no other INPUT the job has no first pass, and this is its only stage. If the sources exceed a worker's streams, neighbours are first merged into groups by the same code.

A ready run is a `Window` like any other for `cuts::place`. Its blocks are the files' pieces, or whole files. `Place::object` numbers them through the run.
A manifest has only the start of a long key, so for a key that was cut the placing worker reads that piece's first record.

The trouble is that these blocks have 130 to 630 MB, and all that follows from that:

| how cuts meet large blocks | extra reading | verdict |
| --- | --- | --- |
| even cuts, and a merger reads each straddled block from its start | half a block for each ready run and each invocation: 2% of a span of 5 GB for one run of 222 MB files, 13% for ten of 132 MB | Cells are no longer even, so they need spills anyway. |
| a fine index beside every result, as merged groups have | none | Every sort pays for it, and no stored result has one. |
| the placing worker samples the old files | a read for each cell: 45,000, or 8 s of the input bucket's rate | Only plain fixed-width records can be sampled. |
| **cuts only at blocks' starts, and a cell stores as many pieces as it needs** | none for one ready run. For several, as in the first row, unless the merger can seek | **Chosen.** |

- A cell is at most its share and one block of each source, which may not fit in memory. So it stores a piece whenever it has the planned size, as a partitioned cell stores its spills, and its last object lists them.
  It divides its bytes evenly where its size is known, so that files do not drift from week to week. Its bytes still depend only on what was stored before.
- New rows that all fall in one old block are cut by their own index. Each such cell that starts an invocation reads that block up to its cut, and `take_while` drops those records.
- A key with 30% of both sides is divided as today, since a point names a source and a place, and needs no key.
- In plain fixed-width records a merger seeks: an interpolation search finds a place just before its cut in three or four small reads. The place need only be early enough, so it changes no byte.

A new `worker/merge/ready.rs` gives `Merger` blocks, as `source.rs` does. It reuses `Stream`, whose striping lets one source fill most of the link. The last merge unpacks its other sources as they arrive, so all its blocks are plain.

| step | records | a block is made by | memory for each ready run |
| --- | --- | --- | --- |
| 2 | fixed-width | reading | two blocks |
| 3 | the same in zstd | expanding; each piece is whole frames | and zstd's window |
| 4 | text | a `Decoder`, on a computing thread | and the decoder's |
| 5 | Parquet | the same, from a row group's start | and a row group, so `Budget` must limit the fan-in |

## The proof

The tally already fails unless the parts add up to `Expected::read`, and each part's summary and the seams show any disorder. So a changed, damaged or unsorted old file can never be committed. It remains to name it, and to get past a misreading.

Each cell's receipt gets the totals of the records that it took from each old file, of which there are at most two for each ready run. The record's checksum is computed for the part anyway.
The tally adds them up by file, and compares with `DataFile::checksum`. If one differs, the cells that read it are made again as a new edition. The same wrong sum twice fails the job with that file's name, as a missing file does at once.
A ready run is never repaired, so its reader gives `Stop::Abort` where `source.rs` gives `Stop::Repair`.

A Parquet result's checksums are of converted rows, and hold only while no column widens. The last stage's profile is the sum of the splits' and the manifests'. If it differs from a ready run's, that run's rows are converted, and its sum is taken before that.
Keys are pinned before the first pass, so widening cannot change the order.

## Moving no byte that need not move

A file in which no other source has a key is one cell, which the store copies, with a label made from its entry. In clicks by user that never happens, and in logs by time nearly always.
`compact` needs no copy: it merges only the files whose keys late rows fall in, and keeps the others in the snapshot. Its partitions then have parts of several jobs, so `Scan::dataset` must also chain files whose bounds are strictly apart.

Input that is nearly in order is another matter: its runs are the job's own. `after_batch` can see from the splits' first and last keys that they barely overlap, and skip the middle pass. A merger already opens no source whose range is empty. Only the cut table, with a column for each source, must become sparse.

## The order of work

1. `ReadyRun`, the survey, the planner and the simulator: `Input` gets ready bytes, which only the last pass's model counts, and `simulate` an option for them.
2. Plain fixed-width records, with the proof. Test against a stable sort of the INPUTs: the run first, last and in the middle, all new rows in one file, a hot key, kills, and each kind of damage.
3. zstd. 4. Text. 5. Parquet, and then `compact`.
