# Repeating a replacement

`append --replace` removes a partition's rows and adds those of the new files. Run again after one more file, it means either "this too" or "this instead". The first loses rows if it is taken for the second, and the second doubles them if it is taken for the first.

| option | verdict |
| --- | --- |
| Read the earlier run's files again | It doubles the rows of a second correction. |
| Keep a plain `append` off an open replacement's files | A refused replacement would stop the feed. |
| Refuse whenever INPUT has taken files of those partitions | It refuses the usual case, where the faulty files lie there too. |
| Refuse if INPUT still names a taken file of an earlier replacement there | Chosen. Both meanings have a way on, with no new option. |

The record is stored before the sort, in `_skysort/replacing-ID.json.zst`. So it also covers a run that was killed, or whose files a plain `append` took. Each `--replace` reads all such records.
One that was never committed [counts only where its files can have gone](bugs/refused-replacement-blocks-later-ones.md).

## Taken files that no record has

| the command names | its taken files that are still there |
| --- | --- |
| only some of what the table has taken | may be corrected ones that a plain `append` took first. It is refused. |
| all of it, and may remove the rows of a replacement that has no record | may be that one's. It is refused. |
| all of it but the files of a replacement whose rows are to go | may be corrected ones, if they were taken after that replacement. It is refused. |
| all of it otherwise | are the faulty ones, as in the usual case. |

The list of taken files has the id and the sequence number of each committed replacement, since a tag keeps it from cleaners. Those of 0.11.0 are known by their snapshots, and the next `append` copies them to the list. An `expire` that comes first keeps them in the property `skysort.replacements`.

## What it cannot tell

- Under the last row above, a corrected file that a plain `append` took first looks like a faulty one. Two faulty files and one corrected file leave the same table and the same INPUT. To refuse both would refuse the usual case.
- A replacement of 0.11.0 leaves no trace once that release or another engine has expired its snapshot.
- One of two feeds looks like a folder of corrections, so to name it whole is refused too.
