# What a partition's name means in a condition

Files of one table can have different partition specs, and a name can pass from one partition to another. Judging each file by its own spec's field of that name [deleted a month for a day](bugs/partitions-judged-by-their-folders.md).

| option | why not, or why |
| --- | --- |
| Refuse any name whose meaning has changed. | It would end retention by `dt` for every table that went from months to days. |
| Rewrite the condition into one on the source column, and read rows. | `LIKE` on a day and `bucket` have no such form, and `--replace`, `files` and `--unique-by` need whole files anyway. |
| **A name is one transform of one column, for all files.** | Chosen. Every row has that value, whichever spec it was written under. |

The name is a column, or else the present spec's partition, or else the only former partition that had it.
A file whose spec has that transform has one exact value. For any other file, the periods in its spec and the bounds of the column give a range of periods.
Where those two disagree, the range covers both, since Spark's `add_files` can store false bounds.

A literal names a period, or its first instant. Any other time is taken only where both readings of it agree: `hour >= '2026-03-05'` and `month <= '2026-04-30'` are, and `day <= '2026-12'` is not.

`compact` chooses whole partitions, since a splice must see all of a run. `cat` and `files` choose single files.
Partitions of times of day and of JSON have no exact value, so only their nulls are told apart.
