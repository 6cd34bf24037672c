# One evaluator decides a row

## The problem

Testers found six ways in which a shortcut of `--where` disagreed with the row itself, and `delete` lost data by four of them. Five more bugs compared or converted a float by its sort key.

## The shortcuts

Each shortcut already asked the one evaluator. What went wrong was the value that it put in the row's place.

| shortcut | stands for the row only if |
| --- | --- |
| a verdict that is cached for a stretch of numbers | the column meets no pattern |
| a row group's or a file's bounds | the other side is a literal of that order, or a bound of the same kind; never for floats or JSON |
| a folder | every value that its text can stand for fails, and [the row lacks the column](own-values-and-folders.md) |

Deleting them all was the other option (reasoned, not built). A `delete` of one day would then read the whole table.

## Floats

| option | verdict |
| --- | --- |
| the exact binary value against any literal | `price = 0.1` would find nothing. |
| round every literal to the column's type, as DuckDB does | `id = 16777217` would delete the float 16777216. |
| round only a literal with a point or an exponent | Built. It differs from DuckDB only for a whole literal that the column cannot hold. |

Sort keys keep their shortest digits, so every earlier result is still in order.

## The law

`tests/interop/test_where_law.py` has 14 kinds of column. A seed compares one of them with every kind that it can be compared with, and with literals.
Shortcuts are turned off by the form of the input: row groups of one row, with no statistics or dictionary. The other forms are Parquet with bounds, folders, results, a table's `sort` and `delete`, CSV and JSON.
All must give DuckDB's rows. Each seed also tries one pair that cannot be compared, which must be refused. CI runs 14 seeds, which have every comparable pair.

540 fresh seeds passed, from 1000, 2000 and 3000 (measured). In the last 400, 0 jobs asked for a type. The aim of 5,000 was not reached: a seed takes about 30 jobs.

- A job may ask for a type that was not told, if it then gives DuckDB's rows.
- The law tells the type of a folder of doubles. Untold, `x=4.611686018427388e+18/` is a string beside JSON, and so unequal to 4611686018427387904, which its double equals. That was the law's one disagreement. It is a bug in the types of folders, and not in a shortcut.
- It has no literal that a column of floats cannot hold, no NaN, and no bad rows. `test_parquet_filters.py` has NaN.

## What the lost shortcuts cost

| case | before | now |
| --- | --- | --- |
| `sort` of one week in 52 folders of JSON whose rows repeat `week` (rows read, measured) | 2,000 | 104,000, or 2,000 with `--include` |
| the same, if only the folders have it | 2,000 | [all are searched](own-values-and-folders.md#what-it-costs) |
| a column of figures against one of strings, or `delete` by a column of JSON (reasoned) | some files, wrongly chosen | all files |
| `LIKE` on booleans (reasoned) | one verdict for a row group | one for each row |
