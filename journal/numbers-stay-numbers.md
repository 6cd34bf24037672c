# Numbers stay numbers in a conversion

## The problem

`--to parquet` stored a column as a double only if each value was that double's shortest spelling, and the whole column was spelt in one way.
Anything else became strings. So `%.17g`, pandas's `to_json`, and pandas's `7.0` beside another day's `20` all gave text, in which DuckDB's `max` is 9.1 for 41.3 (measured).
A key of booleans became strings too, and the folder `shop=NULL` made strings of a column of integers.

The rule had protected the spelling, which few need, at the price of the type, which every query needs.

## The rule

A number fits a double if it is that double, printed to any number of digits. One that does not is an exact decimal. Text is for what may be a code or a version.

| option | `9.0999999999999996` | `1767225600.123456789` | verdict |
| --- | --- | --- | --- |
| always the nearest double, as pyarrow and DuckDB do (measured with DuckDB 2.0.1) | 9.1 | loses two digits in silence | a record changes |
| always a decimal if the digits are not the shortest | 9.099999999999999600 | exact | a week of doubles would not merge with it, and `1e-30` fits none |
| a double if it is within one unit of the last place (reasoned, not built) | 9.1 | a decimal | takes every 16-digit decimal near 9 for a double, and joins some of them |
| **a double if it is that double, correctly rounded; else a decimal** | 9.1 | exact | chosen |

- **The scale** is the least of 0, 9, 18 and 27 that fits. The exact scale would differ from week to week, and such results do not merge. A scale of 36 would have made profiles differ
  between splits wherever integers pass 99 (reasoned).
- **Versions.** The old test of padding had 31 ways, and others for whole numbers and for `.5`. Four are left, for fractions of up to three places. Nothing short of [a set of the values](checking-the-rules-for-input.md#amounts-and-versions) tells `2.50` beside `3.1` from `4.10` beside `4.9`.
- **Ties** [still go one way](bugs/two-numbers-become-one-double.md). A column with both is now a decimal.
- **Digits alone** must equal the double, since they may be an id. With `.0` they need not, which replaced a special case for DuckDB's JSON.

## Keys

A key must read back as it was sorted, and rows are sorted before the column's type is known. So the sample decides (`text/stored.rs`), and every row is held to it.

- A key whose sample has doubles in other than their shortest digits is sorted as doubles. If the first such value came later, it was at first stored as a decimal, [which was changed](checking-the-rules-for-input.md#a-keys-type-and-the-sample).
- To sort every number as its double, where it has one, is wrong (reasoned): in a column that turns out to be decimals, `0.10000000000000001` would come before `0.100000000000000005`.
- A key of booleans sorts as the text `false` and `true` in any spelling. As numbers, it would have been listed as `:number` in the advice of other errors, which its input cannot follow.
- [An earlier attempt](bugs/boolean-key-becomes-strings.md) at booleans was undone because a week of nulls no longer merged, and `--type paid=boolean` was refused for a key. That option now works, as for any other type.
  To widen booleans to strings in a merge was not built: one week of nulls would have turned them all back into text.

## `NULL` as a folder

**Wrong guess:** that DuckDB always reads it as a null. It does so beside integers, in any case, but beside words or alone it is the string, and DuckDB 2.0.1 writes the string `NULL` to that folder (measured).
So it is a null only among numbers, times or booleans. The job pins that for each column.

## Speed

Nanoseconds a value on one core of a busy machine, the best of seven runs over 200,000 values. Measured with the two versions of `types/` alone, compiled with `-O` and LTO.

| values | to infer: before | by printing | by arithmetic | to check in the last pass: before | by printing | by arithmetic |
| --- | --- | --- | --- | --- | --- | --- |
| integers | 15 | 15 | 16 | | | |
| prices | 19 to 27 | 22 | 35 | 11 to 15 | 10 | 15 |
| shortest doubles | 189 to 201 | 283 | 64 | 163 to 177 | 264 | 39 |
| 17 digits | 2, as text | 319 | 84 | 0, as text | 273 | 42 |

To print each double again was 40% slower than before. One multiplication in 128 bits decides nearly all values. A price costs 3 to 8 ns more, for the decimal's scale.

## Compared with DuckDB, and left as it is

- An ordered category: DuckDB's `COPY` gives plain strings (measured). skysort keeps the category, without its order.
- Two old results whose folders `4.1` and `4.10` were stored as doubles: both hold the same bytes, so they are equal for any engine.

## Tests

`crates/tables/tests/parquet/numbers.rs` has the seeded properties. `tests/interop/test_conversion.py` compares six writers' files with the readings of DuckDB and pyarrow.
