# A growing Iceberg table

The job is weekly, and a week could be added only by sorting all history again. `append` sorts only the new files. The options below were reasoned, and only the chosen ones built.

## Where the table remembers its input

| option | verdict |
| --- | --- |
| each snapshot's summary | Lost when snapshots expire, and rows would then be doubled. |
| a high-water mark of names or times | Misses late files, and changed ones. |
| the whole list in a property | 500,000 files make every version of the metadata 10 MB or more, for all its readers. |
| a tagged snapshot whose statistics file is the list | Safe from every cleaner of orphans, but all readers would see a strange branch. |
| **a property that names a list in `_skysort/`** | One read and one write a run. It changes in the snapshot's own commit. A lost list is an error, and doubles nothing. |

A REST catalog has no condition on properties. So each commit that changes the list also moves `main`, even with no rows, and that has one.

A commit is never judged by its reply. The command loads the table again, and looks for its batch in the list. So a lost reply, a retry that meets its own write, and a request that
takes effect late are one case. The list only grows, so a batch that shares a file with a committed one can never commit. Only then are its files deleted.

## Who commits when the laptop has gone

The worker's program is also the cloud driver. With the `iceberg` crate it would grow by about 9 MB, against the smallest worker's 32 MiB. A driver that committed would also need
the user's token for the catalog, stored in the bucket. So **the laptop commits.** The cloud driver finishes the sort, and the same command commits it when it runs again.

For that the batch is stored before its job begins. Naming the job's folder by a hash of the new files was not enough: one late file would have thrown the finished sort away.
`append` has no `--detach`, since its exit code 0 would not mean that rows were added.

The laptop also lists the input and reads each new file's footer. Neither is measured at 10 TB. There 60,000 footers would take minutes on a slow link, and workers' receipts should carry the statistics instead.

## Columns

The table's columns go into the job as its *target*, and the last pass casts to them by the code that widens files that differ. New fields take the next ids. If a rival has given those ids to other
columns meanwhile, the batch is sorted again. Files without ids and a name mapping would have spared that, but break when a column is renamed.

Iceberg has no type for JSON. A column of strings that meets one number becomes JSON in that week, and all its strings would have gained quotes. So a property lists the columns that are JSON, and the two kinds do not mix.

A catalog tells a new table's location only by creating it, and only the sort finds the columns. Not all catalogs can stage a creation, so the table is created with no columns.

## Measured

Weeks of 20,000 rows on the stand-in, driven from the laptop: week 1 cost $0.000398, week 2 $0.000368 and week 52 $0.000361, with the same requests from week 2 on. What grows is the listing, by a request
for each 1,000 files, and the list of taken files.

## Wrong guesses

- That a job reads all its batch. `--where` skips files by their folders, and those were marked as taken, so a backfill by days lost all but the first.
- That a week's folders show their type. A table that began at `month=12/` refused `month=01/`.
- That a manifest lists each file's columns. It need not, and a file may leave a column to its partition, which `compact` then made null. The footer decides now.
- That a folder with `v1.metadata.json` has no catalog. It may have been registered in one since, and `append` then forked the table.

`scripts/test-spark` runs a year of appends, and `compact`, against Spark 3.5 with Iceberg 1.10. CI does so against pyiceberg and DuckDB.
