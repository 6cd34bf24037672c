# One schema

## The problem

Of 297 bugs that were filed against 0.8.0 to 0.9.1, 80 were about columns' types, and none was in the shuffle. A column's type was decided in seven places, in five vocabularies. What those decided was kept in `Guesses`, a struct
of 31 fields, which went into the manifest. The next job read it back.

That came from a demand that merged weeks answer exactly as one sort of all their text would. A conversion loses information, so results had to remember their guesses, and a merge had to undo them. These followed, all with exit code 0:

| input | 0.9.1 |
| --- | --- |
| pyarrow's strings `NA` inside a struct, sorted once, then merged with integers | `NA` became null |
| a week that was converted with `--type x=text`, merged with numbers | the same |
| another program's strings beside a converted week of nulls, under `v > '2026-03-01'` | compared as times, so other rows were kept than without that week |
| a key of converted strings beside new CSV | sorted as numbers, though the same strings from pyarrow sorted as text |

Each release had added a note to tell two such cases apart, and each note had a case that it missed.

## The rule

A stored type is a declared type. A note in a manifest may stop a job, and never changes a value or a comparison.

Each column that is sorted, filtered or partitioned gets one *pin* before the first pass. `Evidence::resolve` is a pure function that takes the first of: `--type`, the Iceberg table, the sampled Parquet files, a key's own type, the
sampled text, and an assumption. Pins use the words of `--type`, with one more for floats of 32 bits.

## The options

The alternatives are reasoned, not built, unless 0.9.1 had them.

| question | chosen | against |
| --- | --- | --- |
| How exact is a pin from the sample? | It fixes the kind. The width comes from all rows, by exact widenings. | An exact type makes a bad row of `2.5` after a sample of integers, which is ordinary. |
| Is `--by x:number` on strings a type? | No, it is a way to read them. The pin stays text. | Storing them as numbers would lose `007` unasked. |
| What goes on after strings beside numbers are refused? | `--type` converts the Parquet column as each file is read. | Converting the text again needs the text. Casting in the last pass is too late to set a bad row aside, or to sort by the new value. |
| Which stored strings must pass the census as a key? | Those of a result that once was text, unless it was told their type. The manifest has one bit for that, and the told names. | A list of all guessed names, nested ones included, needed a cap of 500. Checking all strings would refuse Spark's ids of digits, which are ordinary. |
| Does a merge remember that 3.1 was written `3.10`? | No. | The note could only stop a job, but every task carried up to 2,000 fractions for it. DuckDB, Spark and Polars all read `3.10` as 3.1. |
| What does `cat` do about a legacy time in an unknown zone? | It stops at the first time before 1900. | Refusing the file would also refuse modern times, which no zone changes. |

## What became of the 31 fields

Most were not guesses about types, and only moved.

| fields | now |
| --- | --- |
| `key_types`, `keys_of_nulls`, `bindings` | pins, and the list of the condition's names |
| `strings_by_job`, `fractions`, `tells_drift`, `keeps_structs`, `earlier`, `earlier_keys` | deleted |
| `strings`, `has_all_strings` | `is_declared` and `told_strings` |
| ten about quotes and headers | moved to `Doubts` |
| `unseen`, `excused`, `nested_types`, `sparse_columns`, `dropped_from_strings` | moved to `Schema` |
| `pruning`, `notes`, `leads`, `file_bytes`, `partitions` | moved to `Table` |

`Shown`, the column `Binding`, `Domain`, `Basis` and `Edition` are gone. A pin has two flags that those had, `has_twin` and `has_rounded`.

The manifest's `table` is now a `Description`, which may only gain fields. What only `verify --input` needs is in `plan`, and a test reads, verifies and merges results without it. That split is in the stored form only.
In memory a manifest still holds a whole `Table`, so nothing but that test keeps a merge from reading a plan.

**The goal of 2,500 fewer lines was missed.** Against 0.9.1, the code for tables' types and old releases lost 3,853 lines and gained 4,661. That is `git diff --shortstat` over `crates/tables/src` without its writers,
`core/src/{table,facts,form.rs,formats/legacy}`, and the lake's typing. About 1,000 of the new lines check text against [an Iceberg table's types](a-tables-types-are-for-good.md).

## Old against new

`python benches/merge_feeds.py OLD NEW --feeds 600` converts three weeks of a seeded feed and merges them, by a random key, and half the time under a filter. These counts are measured, against 0.9.1.

| outcome | 450 ordinary feeds | 150 with one stray value |
| --- | --- | --- |
| the same rows | 392 | 84 |
| the same rows in the same order, in other types | 7 | 3 |
| other rows, or another order | 0 | 0 |
| no longer refused | 6 | 0 |
| refused by both, and passed with the options that the errors name | 35 | 52 |
| refused by both, and not passed with two such options | 0 | 10 |
| newly refused, and passed so | 10 | 1 |

So 2.2% of ordinary feeds get a new refusal, and the goal was under 1%. In nine of the ten, a column of the first week has only a word such as `NA`, which is then stored as strings. The generator makes that common:
three CSV feeds in seven write nulls so, and one column in twenty starts late. In a rolling merge the same week makes strings of the column for good, with no refusal. That is five of the seven with other types.
The other two filter by zip codes, which now stay strings even if the kept ones have no leading zero.

## What the withdrawn demand gave up

Two laws still compare a job on text with the same job on its converted weeks. They hold on their usual 300 seeds. On `LAW_SEEDS=1000..6000`, the law of orders breaks in 34 cases and that of filters in 16, none of them ordinary.
These classes come from reading each case, and not from an oracle.

| the column has | orders | filters | why the ways differ |
| --- | --- | --- | --- |
| `NA` among figures, beside another null or in JSON | 32 | 15 | Converted together, it is strings, and `NA` is a value. A key of the text sorts `NA` last, and a week of CSV with no other null stores it as one. |
| `3.10` in one week and `3.1` in another | 2 | 1 | Converted together, it is strings. Converted apart, both are the double 3.1. |

Each way is right for the types that its input has stored. Still, `--unique` on weeks that were converted apart drops rows that one job would keep: `NA` beside a null, as in seed 1796, and `3.10` beside `3.1`, as in seed 1627.
0.9.1 refused the second.

## Wrong guesses

- A guessed double seemed to need no note that the sample had rounded a value. Without it a misfit was found only when splits were added up, and the error named no row.
- One bit seemed enough to say which strings were guessed. Two tests showed that it forgot strings from folders, which then sorted hour 10 before hour 9, and that it doubted a column whose type had been told.
- `--type` on Parquet first read only strings. The first 200 feeds showed that one stray string among JSON's numbers leaves a week as JSON, with no way on but the old text.

## What is left

[Later work](one-type-for-a-folder.md) did the first of these, and [stopped those drops](spellings-across-weeks.md).

- Give merges a `Description` in place of a `Table`.
- `Schema.kinds`, the kinds of a table's new columns, is a second list beside the pins, in a vocabulary of its own. `types::Type`, `Meaning` and the filter's `Kind` remain beneath `ColumnType`.
- There are two tables of widenings: `ColumnType::widen` for pins, and `cast::wider` for Parquet's physical types.
- In a plain result, a key of codes such as `007` is sorted as numbers and stored as strings. A later sort by it asks for a type.
- `--type` does not reach into Parquet's structs.
