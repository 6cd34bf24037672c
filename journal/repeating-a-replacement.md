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

## What it cannot tell

- A corrected file that a plain `append` took before any `--replace` had seen it looks like a faulty one.
- Releases up to 0.11.0 stored no record, and a removal of orphans that does not spare `_skysort/` deletes the older records.
