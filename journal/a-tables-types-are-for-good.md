# A table's types are for good

## The problem

0.9.1 gave a new column of an Iceberg table the first type that held all its values, as it does in a plain result. A plain result can be made again. A table keeps the type, and the files
count as taken. Four weekly feeds showed what follows, each with exit code 0:

| first week | later |
| --- | --- |
| `revision` is empty, and becomes strings | `--unique-by` keeps revision 9 over 10 |
| times with and without a zone are sorted as instants, and stored as strings | the same command keeps the older row, and `--where` drops rows that pass |
| one `-` among byte counts | `compact --by bytes` gives 1000, 900, 95 |
| one number among JSON's strings | every later `abc` is stored with its quotes |

A value that did not fit a known column failed the job after its first pass, and the error named two Parquet types and no row.

## The options

All but the last were reasoned, not built.

| option | why not |
| --- | --- |
| Print a note when a column becomes strings. | Nobody reads the output of a scheduled command, and the rows are still lost. |
| Count each column's values in the first pass, and choose the type after it. | Bad rows are set aside in the first pass, so it would have to run twice. Counts would also make every split's profile differ, and the driver reads one of each that differs. |
| Pin each new column's exact type from the sample. | `2.5` after a sample of integers would be a bad row, and so would the zip code `01234`. Both are ordinary. |
| Turn the table's types into `--type` options. | A `--type` takes any spelling, so `007` would become 7 unasked. It would also send all JSON through the slow scanner. |
| **Pin each new column's kind from the sample, and take its width from all rows.** | Chosen. |

The kinds are booleans, numbers, times with a zone, times without, strings, objects and arrays. A kind is pinned if the column is sorted or filtered as it, or if at most one sampled value, or a tenth, is of another.
Marks such as `-` are not counted, since a web server's log can have more of them than numbers.

A gate (`from_text/gate.rs`) sees each record before the profiler does, so that a bad row adds no column and widens no type. It remembers which classes of token it has let into which column, as the profiler
does, and a record that has only those is not walked at all.

Some doubts are known only when all rows have been read: a column that the sample lacks has mixed kinds, or one has `NA` beside empty fields. Those stop the job.

## What was left

- A column of only `[]`, `{}` or `""` has no value either, so those rows read as null once it is added. The first version kept `[]` and `{}` as lists of strings and as JSON, to lose nothing.
  But that fixed a guess for good, and every later `[7]` was a bad row.
- A Parquet file's column of strings is declared, even if all its values are null.

## Wrong guesses

- Leaving out a column without values looked harmless. But a job whose condition keeps no row then had no column at all, and failed. A job without rows now keeps its columns, which reach no table.
- The probe that reads files which only a folder of INPUT's own path rules out allowed any number of bad rows. Once a misfit was a bad row, the probe hid rows that pass the condition. It now has the command's own limit,
  and a faulty file stops it. That made its search for such files by halving needless.
