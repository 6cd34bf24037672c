# Typed rows: parsing text once on its way to Parquet

**Problem.** JSON that went to Parquet was parsed three times: to find its records, to find its columns' types, and in the last pass
to store its values. That was a third of the processor time, and names were half of each row. But no column's type is known until
every row has been seen, and a column that ends up as text or JSON must keep each value as it was written.

## Options

| option | verdict |
| --- | --- |
| rows in the final form of the sample's schema | reasoned, not built. It is the fastest while the sample is right. At 10 TB some field will be new or wider, and then every row takes a second, slower path |
| a template for each distinct record, named by its CRC | reasoned, not built. Optional members and lists make templates without end, and the last pass would need them all |
| **a token for each value** | one path, whatever the columns become |

A token has a column, a kind and bytes. An integer, a short fraction or a usual timestamp is binary only if its very text can be written
again. The text between two values, such as `,"user_id":`, is a *lead*. The survey pins those of its sample, up to 16 kB, and any other is
spelt out in its row. So white space and escapes survive, and the sample affects only speed. An object with over 200 names is taken for a map,
and none of them is pinned. A smaller map's keys do get into the job's record and the manifest.

The rules of inference were not written again. Each class of token has the types of its most awkward value, which the old code works out
once. If a column's types are among those, nothing can change. Any other token gives back its text, and takes the old way.

`[[],[],[]]` doubles as tokens. A row over 32 kB therefore travels as text, and is typed again at the end, so no limit on size has moved.

## What it gained

CPU seconds for a local sort of 0.5 GB as CSV, on four workers. The builds ran in turn, on a new seed, under a load of about 150.
The second is "Parse text that goes to Parquet once, into typed rows", alone.

| to Parquet | 2133117a | typed rows |
| --- | --- | --- |
| clicks, gzip JSON Lines | 9.4, 9.5, 8.3 | 6.4, 6.9, 6.3 |
| nested events, gzip JSON Lines | 13.1, 14.2, 12.0 | 8.0, 7.5, 7.3 |
| clicks, CSV | 4.7, 5.7, 5.3 | 5.0, 5.5, 4.8 |

[Blocks by column](blocks-by-column.md) has the stand-in's figures. Seeded tables with late widening, escapes, nesting, repeated members,
`--type` and `--unique` gave the same tables, checksums and refusals as 2133117a.

## With the rest, on an idle machine

f59e52eb also has sheets, the new pages and the transform. These are CPU seconds, three runs of each commit in turn, on new seeds.
Local sorts are of 1 GB as CSV on eight workers. Those on the stand-in are of 0.5 GB in three passes. Every result is Parquet.

| input | 2133117a | f59e52eb |
| --- | --- | --- |
| local: clicks, gzip JSON Lines | 20.3, 19.1, 20.6 | 14.1, 13.6, 14.9 |
| local: nested, gzip JSON Lines | 30.5, 28.5, 30.1 | 16.8, 17.2, 17.1 |
| local: clicks, CSV | 14.8, 12.9, 14.8 | 13.0, 12.2, 13.4 |
| local: clicks, Parquet | 9.4, 8.9, 9.5 | 9.8, 9.3, 9.4 |
| local: two integers, Parquet | 22.4, 22.2, 24.6 | 24.1, 24.0, 22.9 |
| local: 55 columns, Parquet | 8.3, 7.9, 8.0 | 8.3, 9.0, 8.9 |
| stand-in: clicks, gzip JSON Lines | 14.2, 13.8, 13.1 | 12.0, 12.7, 12.3 |
| stand-in: nested, gzip JSON Lines | 19.5, 19.8, 18.7 | 11.3, 12.2, 11.8 |

Parquet of 55 columns has become a tenth slower. Whether that is the pages' trials or the transform was not told apart.

## Wrong guesses, and what limits it

- CSV was expected to gain too, and does not. Its fields were cheap to find, and a token costs what the second parse saved. It keeps typed rows for their blocks.
- The aim was half the time. Decoding a click of JSON still takes about 450 ns: making tokens 25%, checking them against their columns 15%,
  the key 15%, inflating 13%, and the scanner 12%. Inflating and one parse, the floor of this design, are under 40% of that.
- The scanner still goes over each record first, so that a record can be filtered or edited as text. A key's timestamp is parsed twice.
- A double of more than 15 characters stays text, and is parsed in both passes as before.
