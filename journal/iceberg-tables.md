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

Trino's cleaner deleted that list, so [a tag now keeps it](keeping-the-taken-files.md).

A REST catalog has no condition on properties. So each commit that changes the list also moves `main`, even with no rows, and that has one.

A commit is never judged by its reply. The command loads the table again, and looks for its batch in the list. So a lost reply, a retry that meets its own write, and a request that
takes effect late are one case. The list only grows, so a batch that shares a file with a committed one can never commit. Only then are its files deleted.

## Who commits when the laptop has gone

The worker's program is also the cloud driver. With the `iceberg` crate it would grow by about 9 MB, against the smallest worker's 32 MiB. A driver that committed would also need
the user's token for the catalog, stored in the bucket. So **the laptop commits.** The cloud driver finishes the sort, and the same command commits it when it runs again.

For that the batch is stored before its job begins. Naming the job's folder by a hash of the new files was not enough: one late file would have thrown the finished sort away.
`append` has no `--detach`, since its exit code 0 would not mean that rows were added.

## What the commit costs the laptop

10 TB of clicks sort in about 80 s, into some 18,000 files (simulated). The laptop read each one's footer, and uploaded one plain manifest.
`benches/append.py --rows 1000000 --file-size 16kB` makes 16,900 files of 30 columns behind 20 Mbit/s. These are three runs each, on a machine with two to seven times as much work as cores. The first two rows ran alternately, and the last later, under less load.

| commit | change | bytes a file: statistics, sort's manifest, table's manifest | seconds |
| --- | --- | --- | --- |
| before 22bd1665 | | 8,192, 403, 1,624 | 111, 95, 99 |
| 7984f692 | workers read the footers (22bd1665), and manifests are deflated | 642, 403, 585 | 53, 36, 33 |
| 1e2ea28c | manifests of 2,000 files are encoded side by side | the same | 27, 26, 25 |

By their bytes, the workers save 51 s of the link and deflating 7 s. The link still needs 11 s, and the laptop's processor works for 9 s.
Those files are tiny. With 400,000 rows, as under `--file-size 370MB`, a footer took 21 kB, so the old way would need over 150 s (extrapolated). A worker's reply has only one more number for each row group.

Statistics in the receipts were the first plan (reasoned, not built). They would save the 18,000 reads, which cost under a cent, but lengthen every record, sheet and manifest, and parts without a receipt would need the footers anyway.
The workers store nothing, so any share that they leave undone is just read by the laptop.

Each run also listed all of INPUT from the laptop, and moved the whole list of taken files down and up. With `--taken 50000` those were 7.6 s and 4.2 MB. At 14,000 files a week, week 52 would spend 110 s and 25 s on them (extrapolated).
[A list in pieces, and a listing by workers,](appending-to-a-year.md) have mended that.

## Columns

The table's columns go into the job as its *target*, and the last pass casts to them by the code that widens files that differ. New fields take the next ids. If a rival has given those ids to other
columns meanwhile, the batch is sorted again. Files without ids and a name mapping would have spared that, but break when a column is renamed.

Iceberg has no type for JSON. A column of strings that meets one number becomes JSON in that week, and all its strings would have gained quotes. So a property lists the columns that are JSON, and the two kinds do not mix.

A week alone made strings of `""` and `1e3`, and doubles of `7.0`, which the table refused. Now the table's type settles those. `7.0` becomes an integer by way of a decimal, so a digit that does not fit fails the job.
The first trial (0e03615a) took any spelling for a number. It stored the versions `4.1` and `4.10` as one double, and the code `12E3` as 12000. Those are still refused.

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

## Beside other writers

`tests/interop/table_model.py` plays seeded histories of 40 steps. Another writer inserts, deletes by position, evolves columns and partitions, rolls back and expires, between skysort's appends, stopped
appends, compactions and sorts. After each step, a full scan and a filtered one for each column must agree with a model. CI plays 8 with pyiceberg, of which 6 failed at c9224e9a, and `scripts/test-spark` 6 with Spark.
It also showed that pyiceberg 0.12 lists the last second of a day before 1970 under the next, as the `iceberg` crate does.
