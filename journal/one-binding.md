# One binding for each column

The filter, the key, the folders and the conversion each decided what a name meant and what type it had. Some sixty scripts showed lost rows, wrong order and changed values from that.
Each bug has its page in [bugs/](bugs/README.md). This one has what they share.

## The design

- **A name** is resolved once, among the sampled text, the sampled Parquet and the table. Every record and footer is then watched for a column that would have won it.
- **A compared column** has one `Binding`: its type, and where that is from. One function makes it for all formats. It replaces five lists of guesses, which only old manifests still have.
- **Each split reports a few bits for such a column**, from filtered rows too. Some say what it saw: a word, a padding, a file of strings. One says that a comparison would have come out otherwise under the other type.
  The job stops only if the guess was wrong *and* that mattered. So a late `abc` under `code = '7'` stops nothing.
- **A key** is made again from each converted row in the last pass, and must be the one that the row was sorted by.
- **Statistics** are compared only in their own order. They never become a value.

## What it costs

Measured: user CPU seconds of a local `sort --by user_id,ts --workers 2` on `gen --size 200MB`, the median of five, with release builds on a loaded 32-core machine.
The later build has other fixes too, and lacks the binding's last corrections. The filter is `user_id > 5 AND ts >= '2020-01-01'`.

| input | plain | `--to parquet` | filtered |
| --- | --- | --- | --- |
| CSV | 0.66 to 0.70 | 1.97 to 1.98 | 0.99 to 1.21 |
| JSON Lines | 0.44 to 0.47 | 0.88 to 0.94 | 0.81 to 0.87 |
| Parquet | 1.20 to 1.25 | | 1.53 to 1.52 |

## What was rejected

- To make a bad row of every late word among numbers. Columns of codes often start with digits alone, and those sort rightly today.
- To store every compared column as it is bound. `--where "n <> 'total'"` would then give strings, and a key sorted as text.
- To take a late value that is no timestamp for text, as it is in the sample. `03/15/2026` would be filtered in silence.

## What is not done

- Keys still have their own lists of guesses (`doubles`, `rounded`, `booleans`, `unquoted`). They are held to the rows, but not merged into `Binding`.
- Under `--max-bad-rows`, a word among timestamps is a bad row after the sample, and makes text of its column within it. Such a row is never lost in silence, but the answer depends on the sample.
- Beyond 16 columns, those of a condition share their bits, so one can stop the job for another's values.
- A column's stored type is learnt from the rows that are kept.
- A conversion can store a value in two ways, so an order can differ before and after it: CSV's `""` and `NA` beside `007` are nulls only to a key, and JSON of mixed kinds keeps its quotes unless it is one.
- A filter can differ likewise, where a conversion stores figures as strings: `9.5` beside `9.50`, booleans beside `NA`, and times with and without an offset. To bind those as text kept the law, but lost rows in plain use.
- A table keeps the types of its first week, so only ordinary weeks are held to the law of appending.

## The laws

`cargo test -p skysort-tables --test laws` runs 300 cases of each, and `LAW_SEEDS` names others. Three in five cases have odd values, and the tests bound the share of refusals.
Apart from the exceptions above, they hold on the seeds 100000 to 119999. Of ordinary cases they refuse no filter, and at most 1.6% of sorts (measured).
They found those exceptions, two filters that those seeds broke, a double in 17 digits that a filter lost after a conversion, and [a week that was refused](bugs/week-without-times-refused.md).

## Rules that were checked against DuckDB

| input | skysort | DuckDB | verdict |
| --- | --- | --- | --- |
| a second line of names, as pandas writes | a row | the same | both are wrong; a known issue |
| `3.10`, `3.11` and `2.7`; `7` and `7.0` | doubles | the same | no bug |
| `Week 9` and `Week 10` | text | the same | no bug |
| a cut line that a later quote closes | one record | the same | it is well-formed CSV |
| an object that is cut before a value | refused | the same | no bug |
| a leading `#` line | left out, with a note | left out | no bug |
| `Oslo,,` above the header | a title, with a note | taken for the header | DuckDB is wrong |
| `"#1"` between tabs | loses its quotes | the same | no bug |
| the partitions `007` and `""`, and the column `Ship City` | folders that Polars, Spark or DuckDB misread | it writes the same folders | a known issue: Hive's names cannot say more |
| `Obst,Farbe` under `--by 1` | a row | a header | a number says that there is none, as to GNU sort |
| `NA` among numbers | null | makes text of the column | a known issue; not changed, since released commands rely on it |
| half of a surrogate pair | U+FFFD | refused | likewise |
| `fee` and `Fee` in different records | one column | two | likewise |
