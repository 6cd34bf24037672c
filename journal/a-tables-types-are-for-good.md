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

A value of Parquet that the table's type cannot hold is found as its file is read, by the cast that the last pass would make.

## What it costs

All of this is measured.

`benches/table_feeds.py` appends three weeks of a seeded feed with 0.9.1 and with the new build. Its feeds are model-written, and a quarter have one stray value.

| build | ordinary feeds | newly refused | refused only by 0.9.1 |
| --- | --- | --- | --- |
| cc6354fe, the first version | 225 | 23 | 8 |
| c75bd832 | 300 | 0 | 14 |

The second row has the first row's seeds, so it is no held-out test. Of its 100 feeds with a stray value, 20 are newly refused, and the first option that each error names takes them all.
51 ordinary feeds get other values than before. In those among the first 120 seeds, each such column was empty in its first week or had booleans beside a word for null.

The gate's time is lost in the noise. Appending 1 GB of `gen`'s CSV and 1 GB of its JSON Lines to new tables, with 4 workers on an AMD EPYC, took a median of 22.0 processor seconds
before it (b895e1fa, 20.4 to 23.6) and 22.6 with it (cc6354fe, 20.7 to 25.6), in four alternating runs. Columns that are judged value by value, such as a table's decimals, were not timed.

## What was left

- A column of only `[]`, `{}`, `""` or one word for null has no value either, so those rows read as null once it is added. The first version kept `[]` and `{}` as lists of strings and as JSON, to lose nothing.
  But that fixed a guess for good, and every later `[7]` was a bad row.
- A Parquet file's column of strings is declared, even if all its values are null.

## Wrong guesses

- The first version refused a new column of only `NULL` or `\N`, and booleans beside such a word, as doubtful. Exports of R and of databases are full of both, and they were all 23 refusals.
  Only a lone `NA` is still in doubt, since it is also a country and a continent, unless another column of the batch has it for null.
- Leaving out a column without values looked harmless. But a job whose condition keeps no row then had no column at all, and failed. A job without rows now keeps its columns, which reach no table.
- The probe that reads files which only a folder of INPUT's own path rules out allowed any number of bad rows. Once a misfit was a bad row, the probe hid rows that pass the condition. It now has the command's own limit,
  and a faulty file stops it. That made its search for such files by halving needless.
