# Comparing 0.9.1 and 0.10.0 on 5,000 feeds

0.10.0 refuses some input that 0.9.1 guessed at. The goal was no wrong answer, and a new refusal for under 1% of ordinary feeds, each with a way on that works.
**No answer was wrong, and 22 of 4,212 ordinary feeds (0.52%) were newly refused.** The tool's author, a model, wrote none of the product.

## Method

```sh
python -m benches.feeds OLD NEW --first 10000 --feeds 5000 --log feeds.jsonl
```

A feed is two or three weeks of CSV, TSV, JSON Lines, Parquet or a mix, with 20 to 120 rows a week. It is sorted, converted, merged, or appended and compacted, often with `--where`, `--unique-by` or partitions.
A model in Python, which knows what each field means, checks the result's rows, values and order. After a refusal, the new build gets the option that its error names, at most four times.

In an *ordinary* feed each column has one meaning, and one tool wrote the text: 70% spell null as an empty field, and the rest as `NA`, `\N`, `NULL` or `N/A`.
A quarter have a late column, a tenth a week in which a column is empty, 5% one junk value, and 4% a week that is longer than the sample. An *odd* feed also has a fault such as two spellings of null.
ebb7f2dd fixed these shares before any result was seen. They are guesses, and no survey. The seeds below were not used while the first bugs were mended.

## Result

Measured on local files, with a release build of 6d13babc and a development build of 7253d9c5. The stack was 64 MiB, because of the crash below.

| verdict | ordinary | odd |
| --- | --- | --- |
| the same | 3,831 | 509 |
| changed, and right | 93 | 25 |
| was wrong, and is right | 5 | 5 |
| was refused, and is right | 21 | 4 |
| newly refused, and the way on gives the right result | 22 | 38 |
| newly refused otherwise, or wrong | 0 | 0 |
| refused by both | 240 | 207 |

Seed 11979 counts as the same. The model took a word under `<>` for a null, against the docs and both builds, and was corrected after the run.

| newly refused, of the ordinary | feeds |
| --- | --- |
| a junk value in a table's new column | 11 |
| a merge with a converted week that has only `NA` or the like in a column | 5 |
| a table's new column that has only such a word | 4 |
| `--where` on such a column, where 0.9.1 kept the wrong rows | 2 |

The rate follows the shares: if every feed had a junk value, about 6% would be refused.

Most changes are in a table's types: booleans beside a word for null are no longer strings, and a column has no type until it has a value. Codes that `--where` compares as text are strings.
One change is for the worse. If one file lacks a column and another has `9` and `NULL` in it, a conversion stores strings, since the missing column counts as a second null. Eight ordinary feeds had that, and `--null NULL` avoids it.

Both builds refuse 5.7% of ordinary feeds. The commonest cause is a table whose first week has only whole amounts, and which then cannot take a fraction.
Of all 447 such feeds, the tool's choice of option gave the model's result for 291, and 71 stayed refused. The other 85 differ from the model, mostly since `--max-bad-rows` set sound rows aside or `--type zip=int64` dropped zeros. Those were not all examined.

## What earlier runs and trials by hand found

The first runs newly refused 2.2% and 2.7% of ordinary feeds. Booleans beside `NA` or `NULL` were the largest cause.

| bug | found by |
| --- | --- |
| `append --where 'deleted_at IS NULL'` dropped a week of only `NULL`, and took its file | a feed, then by hand |
| A key of only `NULL` became strings in a table, and `--unique-by` later kept revision 9 over 10 | a feed |
| `""` in a key of codes was stored as a null | a feed |
| `cat --key '""'` gave the rows whose key is null | by hand |
| `verify TABLE` passed a damaged file, and `cat` printed its values | by hand |
| Errors advised `--null=1.5`, a `--null` that a week of Parquet then refused, and a `--type` that a column of nulls refused | feeds, and by hand |
| `append --where` overflowed the main thread's 8 MiB stack, in 16 of 986 feeds: its futures were copied by value | feeds |

7253d9c5 has the fixes of all but the last. At 1ea6d018 that command runs in a stack of 1 MiB, and the first 200 feeds have no crash in the default stack.

The list of taken files survived pyiceberg's and Spark's expiry of snapshots, the removal of every file that the metadata does not name, `CREATE OR REPLACE` and `TRUNCATE`.
`cat`, `files` and use as an INPUT gave the same in both builds for 193 results of 0.9.1, and each passed `verify`.

## Feeds that both builds refuse

Of 447 such feeds, 85 differed from the model after the advised option, and 71 stayed refused. A second tester (a model) ran those again at 1ea6d018, and judged them by the docs.

| the 85 | feeds | verdict |
| --- | --- | --- |
| `--max-bad-rows` sets aside fractions among a table's longs, or null words among booleans | 50 | the option's meaning |
| a given type drops zeros, or makes nulls of words | 30 | the option's meaning |
| rows set aside in a merge, and `--unique-by` before one | 5 | the model was wrong |

| the 71 | feeds | way on |
| --- | --- | --- |
| Parquet's type differs from the table's | 24 | `--drop`, which omits the column |
| the same, in a key or a partition | 3 | none: `--drop` is refused |
| a week's numbers or times became text, dates in folders, or mixed zones | 15 | it works |
| `compact` of a table with no rows yet | 25 | It advised `--by`, and refused that. It now has nothing to do. |
| a week of JSON lacks the key or the filtered column | 3 | none is named |
| a boolean partition beside `NA` | 1 | It advises `--type`, and refuses that. `--null NA` in the first sort works. |

## Old bugs' scripts

Of 115 scripts for earlier bugs in rows, results and tables, five have another verdict at c75bd832 than at 6d13babc.

| scripts | why |
| --- | --- |
| three on columns of JSON | Their set-up makes such a column from `1` beside a string, which now needs `--type`. With that they passed at 2b3753b5. |
| one on a compaction's tagged files | Its set-up appends to a table that has no list, which now needs `--all-new`. With that it passed too. |
| one on folders' codes | The folder `version=4.10` now enters a table's doubles as 4.1, since a stored type is a declared type. The changelog says so. |

## Not covered

The feeds have no nested JSON, compressed input, folder columns or object store.
