# Compacting only the files that late rows fall in

`compact` rewrote 341,276 rows of 342,508 for 28 late ones. A day of the main job is about 2,400 files, and 28 rows can touch at most 28.

Three things were missing: to know which files those are, to write files that fit between the others, and to know afterwards that the whole is one run.

## Which files

A late file's bounds span nearly all keys, so they tell nothing. The laptop reads the first key of each row, from late files of up to 4 MiB and 64 MiB in all. Larger ones go by their bounds, which is enough for rows that follow the run.
A file goes if a late key lies anywhere from its first key up to the next file's. So every late row has a gap to go to, and no place has to be invented between two files.

## Files that fit

Only the last option was built. The others are reasoned.

| option | verdict |
| --- | --- |
| one sort of the touched files | Its files straddle those that stay. A look-up then reads two files, as it did before the compaction. |
| rewrite from the first touched file to the last | With scattered rows that is nearly all. |
| a job for each gap | Hundreds of jobs of several seconds each, and a batch of many folders. |
| a new kind of cut in the last merge | Files' names, the manifest's order, joins and repairs would all have to know of it. |
| **one more level of partitions** | All of those know partitions already. The level is no column: its value is the gap that the row lies in. It took 60 lines in `tables`, and none in the engine. |

A gap has a least and a greatest key. A row that lies in no gap gets a null, and so makes a run of its own, which the next batch rewrites whole. So bounds that are cut, or a misread late file, cost time and never the order.

## One run

[Bounds cannot show](one-dataset.md#what-is-a-run-in-a-table) that files are in order together, so names do. A gap's folder is `skysort-place=JOB-00000017`: the place of the first file that it replaces.
Its files have that place and then their own numbers, so places compare as strings at any depth. After about 20 splices of one spot the name is too long, and the partition is rewritten whole. So it is if under a quarter could stay.

The commit checks that the files which stay are those that the plan saw. I first thought that needless, since removing a neighbour harms nothing. But a rollback can bring back a file where a gap now lies.

## `delete` uses the same folders

It first sorted the touched files into one new run. A tester (a model) showed that this moves old rows behind newer ones of the same key, so a later `--unique-by` kept the wrong one.
Now the level's value is the place of the row's own file, and the new files keep that file's sequence number. A partition has the runs that it had. Each delete can cut a file in two, so `compact` rewrites a run once most of its files have been replaced four times.

That mended only the table's own order. The independent check then found that `compact --unique-by` on another column kept a later row half the time. Under other keys no file counts as sorted, so places were ignored, and a rewritten file stood before or after its neighbour by the random name of its folder.
Now a snapshot's files have one order under any keys: each sort's files stand where its oldest does, by their places. A file that a delete puts in a new order becomes a run of its own, and its folder names its old place after a `_`. Other engines' files have no places, and Iceberg gives them no order within a commit.

[Ages are now stored](storing-a-rows-age.md), so a folder's name no longer gives a file's order.

## Limits

- Bounds are of the first key alone. A block of files that has one value there cannot stay, and nor can a file with nulls there.
- Floats have no usable bounds, and nor has any order but the table's own.
