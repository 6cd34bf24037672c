# A result does not remember how its folders were spelt

## The problem

From 0.4.0 to 0.9.1, a result of JSON or Parquet, and a table's list of taken files, kept the least and the greatest folder of each spelling. A later merge was refused if `7` came after `07`, or `4.10` after `4.1`.
Results that lacked such notes had them recalled from their jobs' records, or passed a doubt on to later merges. That was 404 lines in `spellings.rs`, and more in the listing, the engine and `append`, which sampled up to 100 files one by one.

It defended a guess after the guess had been stored. No other engine reads those notes, so to all of them the column already had the number 7.

## The options

| option | result |
| --- | --- |
| Keep the notes. | They cover folders only. The same `4.10` in a field was never protected across weeks of a table. |
| Store all folders as strings. | Reasoned, not built. `hour=9` would sort after `hour=10`, and DuckDB, Spark and pyarrow all read such folders as numbers. |
| **A stored number is that number.** | Chosen, in d64089b2. |

Within one job, folders that no number keeps apart still make strings. A folder joins a table only if it would fit as a field, though a month's zero is taken for padding.

## What it loses

- Two weeks that were converted apart, one from `v=4.1` and one from `v=4.10`, now merge, and `--unique` takes them for one key. `--type v=text` prevents that.
- A table that takes codes such as `007` by their value needs that `--type` in every run.

## A wrong guess

The notes also said that `c=/` and `c=__HIVE_DEFAULT_PARTITION__/` had both become null, and that looked like more of the same. A test showed that it guards a single job: without it, `--unique` dropped one folder's rows for the other's. That flag stays.
