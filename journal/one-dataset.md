# One type for stored rows

Every reader had its own list of files. `verify` had `Written`, `cat` and `files` a manifest with some entries taken out, and `compact` and the sort of a table lists of Iceberg's entries.
So `status`, `files`, `cat` and `verify` could not open a table at all, and no type could say "these files are in order", which [merging sorted input](sorted-input.md) needs.

`Dataset` (`crates/core/src/dataset.rs`) is a schema, an order and runs of files. A file has its pin, its keys, its checksums, its pieces and any delete file.

| resolved from | by | its runs | a page is |
| --- | --- | --- | --- |
| a result | `Output::within` | one, which is sorted | the sections of the manifest that its index gives for a range of keys |
| a table's snapshot | `Scan::dataset` | several in each partition | the partitions and the bounds that are asked for. All manifests are read. |
| a listing | `Run::of_listing` | one, in no order | all of it. Only `gen` uses this. |

Nothing branches on where a dataset came from, but on what its files say. `verify` is one function for both kinds: it compares whichever of count, checksum, keys and CRC a file has.

## What is a run in a table

Iceberg says that a file is in a sort order, and never that several are in it together. The aim was to stop reading that from files' names. It failed, by reasoning:

| evidence | verdict |
| --- | --- |
| bounds that do not overlap | Sound, but bounds are by column. One user's rows span two files of most runs, so their bounds touch. Long strings are cut, and then overlap. `compact` would never be done. |
| the same adding snapshot, and bounds that at most touch | Unsound for another engine's files, which can interleave in the second column. `cat` would print them out of order. |
| that, and a snapshot's summary that names this program | It is gone when the snapshot expires, so each expiry would cost a whole compaction. |
| a property that lists each commit | It grows with every append to a partitioned table, for all readers. |
| **the job in the parts' names** | It is the only evidence that outlives expiry and the rewriting of manifests. |

So the resolver reads names, once, and `compact`, `cat`, `verify` and `status` take runs from it. Disjoint bounds could chain runs further.
That was left out, since `compact` would then stop joining the small files of hourly appends. [Splices](splicing-late-rows.md) go by names too.

## `cat` of a table

A result's file is downloaded and checked by its CRC before a byte is printed. Iceberg has no CRC, and a key can lie in one file of each of 52 runs, so whole files would be 10 GB for one lookup.
A table's file is read by row groups, and the first wanted one is found by bisection. A test allows a lookup 8 distinct ranges of a file of 16 groups.
Parquet's own statistics would make that one group; the decoder does not give them out yet.

I took it that a table has no checksums. A tester (a model) overwrote four bytes of a file, and `verify` and `cat` passed a wrong id. Each sort's own manifest lies beside its files, so the resolver now takes the CRCs from there.
As pins' proofs they also keep `compact` from copying damage into new files. The price is that `sort --select` of a table reads whole files, as it does of a result. A lookup that reads a part of a file still checks nothing; Parquet's CRCs of pages would.

Old files have old names and types. Printing them by field id would have been a second copy of the sort's rules for that. So the wanted rows are converted and encoded as a sort would, in memory, and that file is printed.
The model of `tests/interop/table_model.py` compares `cat` of the table with `cat` of its sort, through renamed, dropped and widened columns.

A table is looked for only after a folder has shown no job, so a lookup in a result takes no more requests than before.

## What is left

A job's input is still a `Roster`, pinned as `Files`, with `Results` beside it. Those are stored formats that every worker reads, and a listing's files have no keys, so a `Dataset` would add nothing to them today.
A sorted INPUT stays among them, [with marks](sorted-input.md#old-files-are-pinned-as-any-others).
Delete files are [an index beside the runs](removing-rows.md#delete-files).
