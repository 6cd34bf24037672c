# A table remembers its feed

## The problem

Options held for one run. A colleague who left out `--drop context.ip` once added the addresses for good, with exit code 0. One who left out `--type ts=epoch_ms` got bad rows.

Two demands pull apart. A run that differs must not change what is stored, and a column that was dropped must not come back unasked. Suppose that week 5 adds `--drop email`, and week 6 is the plain command.

## The options

All but the chosen ones are reasoned, not built.

| question | chosen | against |
| --- | --- | --- |
| Week 6 | It stops, and names `--drop email --remember` and `--keep email`. | Storing every drop breaks the first demand: errors advise `--drop` for one week. Adding the column breaks the second. |
| Where are the options? | In a property, set by the commit that adds the rows. | The list of taken files can be lost and begun again, and other engines cannot show it. |
| What is stored unasked? | What shapes a row: keys, duplicates, types, columns and nulls. | A stored `--skip-lines 1` would lose the first row of next week's JSON. A stored `--include` or `--where` with a date would leave later weeks out. |
| A stored filter beside a run's own | Both hold. | If the run's replaced it, a backfill by date would bring in the rows that must never be stored. |
| A type after the column has changed | It lapses with the column's field id. | Otherwise `--type` makes a dropped column again, since in JSON a typed column always exists. |

A table of an earlier release has no options, but its list has the drops. So its first plain `append` sorts by the table's order, and stops at such a column.

## Two losses that were known

A file with `3.1` and `3.10` in one column and only `NA` in another was read with each peer's defaults (measured with DuckDB and Polars; Spark was not run again).

| case | peers | now |
| --- | --- | --- |
| A new column has only `NA`, and another has `NA` among numbers. | Both keep the strings. | It became null. It is refused, with `--null=NA` and `--type COLUMN=text`. The first answer is remembered. |
| `3.10` and `3.1` in a table's doubles | Both read doubles, and count one distinct value. | That is what the type means. But the type may be the first week's guess, so a run that has both spellings stops before `--unique` drops one. |

Once two weeks are stored, nothing tells the spellings apart, in any engine. The manual states that as a rule.
