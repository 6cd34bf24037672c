# Storing a row's age

Equal keys come oldest first, and `compact --unique-by` keeps the first. Up to 0.11.0 a file's age was worked out from its sequence number and its folder's name. Testers (models) broke that in seven ways, and unstaged in 47 of 112 rounds.
Both sources had other duties. A sequence number decides which delete files reach a file, and a name is fixed before the job knows how it will cut its files.

## Where to keep it

Only the last option was built. The others are reasoned.

| option | verdict |
| --- | --- |
| better sequence numbers | An old one lets old deletes by equality reach a new file, and a new one makes old rows young. |
| a longer or a cleverer folder's name | A piece of a piece needs a longer name, unless its neighbours can be renumbered. Names cannot be. |
| a table's property | It does not follow a rollback or a branch, which is how the unclaimed orders were lost. |
| a record beside the files | A cleaner of orphans deletes it, and each command reads one more object for each sort. |
| a hidden column in each file | Exact for every row, but about 3 bytes more of each, and whoever reads what `files` lists sees it. |
| a field of our own in the manifest | Other engines drop it when they merge or rewrite manifests. |
| **counts of values in the manifest, under ids that no column has** | They belong to the snapshot, so they follow a rollback. Engines carry them over, as they must those of a dropped column. The commit sets them, when all files are known. |

An age is four numbers: the commit of the oldest rows, a rank within that commit, the name of the run, and how often the file has been replaced. An appended file stores none, and is as old as its commit.
The first rewrite that touches a commit's files stores the age of them all. So a table of an earlier release is read by its names as before, and the order that they give is then stored.

## The rules

- A file in a place stands where the file of that place stood. A new run stands where the oldest file that it has rows of stood.
- That is right only if no file stays whose rows are of an age in between, and can share a partition with them. One function finds such files. `compact` takes them in, and its commit fails if another writer has brought one.
- `delete` sorts by nothing but the file that a row is from, so it keeps any order, and the new file claims what the old one did.
- A new file has its commit's sequence number.

## Duplicates by another column

A sort by the event's id loses the order of equal keys, and the second sort could not bring it back. It was also a commit of its own.

| option | verdict |
| --- | --- |
| number the rows, and sort by the keys and the number | A result must have its keys, so the table's files would keep that column. |
| the same, and a third sort to drop the column | Three sorts of all columns. |
| **number the rows, sort only the columns that matter, sort the numbers that are left, and compact just those rows** | Two narrow sorts and one whole, for two whole ones. With no duplicates, only the first is needed. |

## Costs (reasoned)

- The first rewrite among a commit's files writes that commit's manifests again. An entry grows by about 40 bytes before compression.
- After a change of partitions, one `compact` takes in every partition whose rows are of an age between the chosen ones, even beyond its `--where`, and splices nothing.
- A splice whose rows do not all fit its gaps is thrown away, and its partitions are rewritten whole. That happens with keys of over 256 bytes, and in partitions of bytes or times of day.
- A file that `delete` wrote has no `sorting_columns` in its footer.

## Limits

An age is a file's, not a row's. Rows that were in different partitions when a `compact` merged their runs have the ages of those runs. If the partitions are later joined, equal keys from the two come run by run.
`compact --by` is a stable sort of the runs in turn, so rows that had different keys in one run come in that run's order.

No rule for whole files can mend the first. Let one partition get rows in the first and the third commit, and another in the second. Once the first is compacted, nothing says which of its rows are the late ones.
Release 0.11.0 dated that run by its newest rows, and this one by its oldest. So each is right in just the cases in which the other is wrong. The expected failure in `test_iceberg_ages.py` has both, and 0.11.0 fails the one that passes now (measured).
With unchanged partitions, both releases kept the same rows under new keys in 36 of 36 random histories (measured).
Only an age for each row would mend either, which is the hidden column above. A refusal would stop every `--unique-by` after such a change, even of identical rows, and has no way on that finds the older row.
