# Feeds as they come

## The problem

Twelve ordinary inputs, of kinds that people have reported to other engines, were refused by 0.9.1, and eleven still were by 0.10.0. Events with a count since 1970 could not be partitioned by day at all.
The constraint was to add no guess. The alternatives below are reasoned, not built.

| input | rule | against |
| --- | --- | --- |
| a count since 1970 | The unit is a type, `epoch_ms`. A count outside the years 1 to 9999 is a bad row, which catches a unit that is too large. | Telling the unit from the size is a guess. Rewriting each record first would leave the one-pass reader of JSON. |
| an object with many names | `map` is a given type, whose value is checked and divided as one text. | A third nested shape beside structs and lists would have entered the profile, the gate and the joining of types. So maps of structs or decimals are still refused. |
| text for a table's UUIDs | A UUID is a number of 128 bits, as a decimal is. Its key is its bytes. | Casting strings in the last pass would sort `B` before `a`. |
| lists of two levels | The schema is rewritten as a file is read. The levels are the same, so no value is touched. | Pairing both layouts would be needed in every union and cast. A result of an earlier release is verified as it stands, since its checksums cover its schema. |
| files from `add_files` | The table's name mapping gives the ids. | Matching by the present names is wrong after a renaming. |
| directives inside joined logs | A closed list, W3C's and Zeek's, and only in logs that have `#Fields`. | Any line with `#` can be a row. |
| a log that gains a last field | The width is the file's, from its first eight rows. Some sampled file must have every name. | Padding any short row would accept rows that are cut. Without the widest file, a name too many would shift columns. |
| strings beside bytes | bytes | Bytes need not be UTF-8. Text still does not enter a table's bytes, where it may be hexadecimal. |
| `infinity` among times | It sorts as the number does, and is stored as a string. It is in no period. | Iceberg has no such time. |
| `null` as a record | It is `{}`. | Leaving it out would need a new count in the proof. |

`tests/interop/test_feeds_as_they_come.py` has each case.

## What is left

- Parquet's integers become times by way of their text, and only at the top level.
- Files from `add_files` are refused in a table that is partitioned by a column's value.
