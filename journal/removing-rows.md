# Removing rows from a table

One of Athena's `DELETE`s ended `compact`, and erasing a user, dropping old snapshots or changing a type needed Spark. Options that lost were reasoned, not built.

## Delete files

| where a job learns of them | verdict |
| --- | --- |
| on each file's pin | One delete by equality can apply to every file. A thousand of those on 17,000 files are 17 million entries, in rosters and tasks. |
| **one index among the job's records, which its target names** | Files share their lists, a worker reads it once, and other deletes make another job. No list of files changed its format. |

Both kinds become positions before a file is decoded, so the decoder has one test. A delete by equality reads its columns apart, by field id. That reads them once more, but such a column may have been dropped, widened or left out of the job, and none of that then matters.

The old code had only to refuse, so it took a partition of nulls for "all partitions". Applying deletes by that rule would have removed other partitions' rows.

## One replacement

`compact`, `delete` and `append --replace` are batches that read some files, and have others go unread. One function checks the commit: the files are still there, and their delete files are *exactly* those that the job applied.
"No new deletes" is not enough, since a rollback takes a delete away, and the commit would then lose a restored row. Rows read must equal rows written, deleted, filtered and dropped as duplicates.

`delete` is a sort with `(COND) IS NOT TRUE`. A row group's bounds leave out its nulls, so that test may never skip a group: one of 42s and nulls would lose the nulls.
A repeat finds the same bounds, sorts again, removes nothing, and commits nothing.

`compact --unique-by` on columns that do not lead the order sorts twice. Rows with a null key stop it, since events from before a feed had ids would all be one row.

## What `expire` may delete

Listing the folder and deleting what no snapshot names is the usual way, and rests on waiting three days. Erasure cannot wait, and another table may share the folder. So each kind of file has a proof.

| file | it is this table's, since | no commit can add it, since |
| --- | --- | --- |
| one that an expired snapshot listed, or a manifest records as removed | the metadata says so, and it lies in the table's folders | it has been committed |
| any in a sort's folder | the list of taken files, a mark or a listed file names that sort | its batch is closed. The folder is listed first, the open batches next, and the table is loaded last. |
| a manifest of an offer | its name has the table's UUID | its name has a sequence number that the table has given out |

The snapshots are named in a record before they are removed, and files go before whatever leads to them. A test kills the command at each write. The job's own record goes first, or `cancel` could take a sort that had lost its outcome for unfinished, and delete live files.

A REST catalog has no condition on a tag that does not exist yet. One that is made on an old snapshot, between the load and the commit, goes with it.

## Wrong guesses

- That an erased value lies only in data files and sorts' records. It is also a bound, in the entries that record a file's removal, and in the manifests of offers that have lost. Those entries now lose their bounds.
- That deleting a sort's manifest is harmless. It has the only checksums of the files, so a record without keys takes its place.
- That a version which has our snapshot's id is ours, and may be written again if it differs. That held while every commit added a snapshot. An expiry would have written over a rival's version.
- That the rule which chooses partitions for `compact` would do for `delete`. It compares an odd literal as text, which there only changes what is sorted. A tester (a model) lost two months to `m < '2026-2'`. A literal must now be exactly a value of its partition.

## `register`

A folder and a catalog that both take commits fork the table. So the folder first gets a last version that names the catalog, and a refusal takes that back.
Glue's REST endpoint has no `register` (recalled, and its recorded answers do not try it), so Glue's own `CreateTable` is used, as Iceberg's Java client does. That has run only against moto.
