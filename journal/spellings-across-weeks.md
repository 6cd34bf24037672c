# Spellings across weeks

## The problem

One job keeps `3.10` apart from `3.1`, the folder `07` from `7`, and `NA` from an empty field, by storing strings. Weeks that are converted apart each see one spelling and store the same value.
Once [results forgot their spellings](spellings-of-folders.md), a merge under `--unique` dropped one row for the other, with exit code 0. Release 0.9.1 had refused some of those merges.

## The options

| option | verdict |
| --- | --- |
| Carry each column's distinct fractions, and refuse the merge, as 0.9.1 did. | Every task carried up to 2,000 of them, and merges without `--unique` were refused too. |
| Refuse `--unique` on any key that a conversion has respelt. | Reasoned, not built. It stops every export of R whose key has a null. |
| **Note 14 bits for a column, and stop only at a duplicate that they put in doubt.** | Chosen, in 9f3fcfb2. |

The bits say which nulls were written, which paddings the fractions rule out, and whether folders had `7` or `07`. They add up from merge to merge, and a type in `--by` overrules them.
They cannot tell whether two rows came from different weeks, so a true duplicate can stop a job too. An Iceberg table has no such notes, since its types are declared.

## Columns without values

| column | before | now |
| --- | --- | --- |
| In a table, only `[]`, `{}` or `""` | read as null later | refused, with the `--type`, `--null` or `--drop` that goes on |
| `9` and `NULL`, beside a file that lacks it | strings | integers |
| Only `NULL`, `\N` or `N/A`, and no key | strings, which merged with no numbers | nulls |

## What failed

- **A lone `NA` as null, if another column has it among figures** (9f3fcfb2). A tester (a model) showed that this loses a week in which every row is from Namibia. f18fb712 keeps the strings.
  A table's new column still follows that rule, since strings there would be for good.
- **A key of only `NULL` as nulls** (f18fb712). It sorted last, and the same word in the next week's text did not. In one feed of 5,000, seed 23335, `--unique-by` then kept other rows. It is text again.
- **`--type COLUMN=text` on any stored value.** That gave refusals of `append` a way on, but it spelt the double 3.1 anew, so following the error's advice dropped the row after all. It is refused for a key that a conversion has respelt.

## Old against new

These are measured against 0.9.1, with a development build of f18fb712's code. The revert of keys of `NULL` came later. With it, at 9ad3c149, seed 23335 gives the same result as 0.9.1.

`python benches/merge_feeds.py OLD NEW --feeds 600` newly refuses 3 of 450 ordinary feeds, where it had been 10. With `--first 1000`, whose seeds were not used before, it refuses none of 450.

`python -m benches.feeds OLD NEW --first 20000 --feeds 5000`:

| verdict | ordinary | odd |
| --- | --- | --- |
| the same | 3,878 | 464 |
| changed, and right | 91 | 17 |
| was wrong, and is right | 3 | 6 |
| was refused, and is right | 30 | 8 |
| newly refused, and the way on gives the right result | 23 (0.54%) | 60 |
| newly refused, naming a `--partition-by` that the tool does not try | 0 | 1 |
| wrong: seed 23335, above | 1 | 0 |
| refused by both | 215 | 203 |

Of those that both refuse, 12 did not get through by the options that the tool tries. The two ordinary ones sort a week of JSON that lacks a key or a filtered column.
Before this run the model was changed to accept nulls for a job's column of only `NULL`, and the tool to pass `--type` to a week of Parquet under `append`.
