# One transform between decoder and sorter

One cut line failed a whole job, and to keep some rows or columns took another engine first. Text and Parquet had no shared place for anything that is done to a row.

## The seam

| option | verdict |
| --- | --- |
| turn every row into one typed form, and transform that | Reasoned, not built. A result of text keeps each record's bytes, and would pay for a parse that it does not need |
| Arrow batches and an engine's expressions | Reasoned, not built. A column's type is known only after the first pass |
| share the decisions, and let each decoder find its own fields | Built |

`tables/src/transform` has the condition, the tree of kept fields, the naming of columns, the pruning of files and the account of rows. Text hands on another record, so the keys, the profiler and the encoder know of none of it.
A table's `dialect` is that of the rows after the transform, because manifests' readers and later merges take it for the result's.

`sqlparser` reads `--where`. It adds 3.1 MB to the worker's code. Parsing in the driver alone would spare that only if no worker ever made a survey.

## Bad rows

**Exactly once.** Three ways were weighed:

| option | verdict |
| --- | --- |
| send them through the sort under a last key | Reasoned, not built. Parts, receipts and the tally would each need a second kind of file |
| store them in `_work/`, and have the driver copy them | Reasoned, not built. 1% of 10 TB is 11 hours of a laptop's link |
| each split stores its file in OUTPUT, named by its CRC-32 | Built. Retries write the same name, and one listing for each batch finds what is missing or misread |

The manifest has the files' count, size and sum of CRCs, and no list, which at 100 TB would outgrow a task.

**The limit** is no part of the job. Workers only know that rows may be set aside, and the driver compares the sum before it stores the stage that has all the rows. So a higher limit redoes nothing.
A job with no limit stops at its first bad row and keeps its work. Its stored splits had no bad rows, so a later command may begin to set them aside, and the manifest says so only if there were any.
That needs the same boundaries either way, so JSON lost its proof by two readings, which held only in well-formed text.

**The same rows under every plan.** The [proof of a boundary](text-boundaries.md) assumed well-formed text, and a wrong one was harmless only because some split then failed. Now none does.
So a boundary must be a place that no well-formed record can span, and a malformed record must end at or before the next such place.
In CSV that is a line ending whose sequel cannot be the rest of a quoted field. This replaced the two readings, which bare quotes would have let survive together for ever.
By itself it divided no file whose quoted fields all begin with a line break, and each split then read on to the file's end: 27 CPU seconds for 250 MB, where 0.6.0 took 3.6 (measured).
So a line ending also counts if the last quote before it follows an ordinary byte, since that quote opens no field.
It divides no file whose every line could be inside quotes, such as `,,"`. In JSON it is `}`, and then `{` on another line, or `{"` and a byte that cannot follow a string.
A property test divides random soup at every byte, and finds the same rows and every byte accounted for.

**Lines.** A split in the middle of a file does not know its line. It counts by reading the file's start again, only if it has a bad row and starts within 256 MiB. The offset is always given.

**A bad row must leave no trace.** The profiler narrows types field by field, so `many` in a row that then failed its `--type` would have made text of a column of numbers. Given types are therefore checked first.
A record with a name twice is found only by the profiler, and its earlier members can still widen a type.

## Wrong guesses

- The plan was first sized by the sampled rows that satisfy the condition. A selective one would then hide nearly all of the time to decode, so it is sized by all of them.
- `user` is a function to the parser, and `--where user>0` was refused.
- After `, ` a column of numbers looked like text to the condition, so its `NA` was no null there, though it was in the result.

## Measured

Processor seconds for a sort with no option, of 400 MB of clicks on two workers: the least and the median of five alternating runs, on a busy machine. The second build also has typed rows, which explain the last line.

| input, result | 2133117a | with the transform |
| --- | --- | --- |
| CSV | 2.02, 2.63 | 1.92, 2.27 |
| JSON Lines | 1.78, 2.19 | 1.85, 2.22 |
| Parquet | 3.06, 3.57 | 3.26, 3.46 |
| CSV to Parquet | 4.84, 5.06 | 5.04, 5.29 |
| JSON Lines to Parquet | 3.62, 4.05 | 2.80, 3.20 |

Runs of one build differ by 20% and more, so this shows no slowing, and cannot rule out 5%.

Processor seconds of skysort / DuckDB in `benches/transform.py`, at first. By the clock, `--where` and `--select` took 1.6 to 3.8 times as long. [The docs](../docs/internals/table-performance.md) have today's.

| option | 20 MB CSV | 20 MB JSON | 20 MB Parquet | 400 MB CSV | 400 MB JSON | 400 MB Parquet |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.75 / 0.37 | 0.58 / 0.33 | 0.49 / 0.26 | 5.75 / 5.47 | 3.27 / 3.22 | 3.94 / 4.53 |
| `--where` | 0.50 / 0.28 | 0.48 / 0.26 | 0.38 / 0.09 | 2.77 / 2.74 | 2.19 / 1.94 | 1.94 / 1.42 |
| `--select` | 0.48 / 0.29 | 0.44 / 0.25 | 0.27 / 0.08 | 3.42 / 2.71 | 2.83 / 1.42 | 1.97 / 1.23 |
| `--drop` | 0.66 / 0.37 | 0.50 / 0.28 | 0.38 / 0.17 | 5.23 / 4.53 | 3.96 / 2.51 | 3.27 / 3.25 |
| `--unique-by` | 0.68 / 0.57 | 0.50 / 0.44 | 0.44 / 0.29 | 5.52 / 8.32 | 3.06 / 4.26 | 4.11 / 6.17 |
| `--max-bad-rows` | 0.71 / 0.42 | 0.59 / 0.39 |  | 5.53 / 5.32 | 3.04 / 2.87 |  |

DuckDB gains more from a filter or a projection. skysort walked the record again for each compared field, and decodes all kept columns of Parquet before it filters.

A record is now divided once, JSON with the last record's names reuses its plan, and `LIKE` has no needless anchors. In user seconds for 100 MB, the median of three alternating runs on a busy machine,
JSON's `--where` fell from 0.53 to 0.43 and its `--select` from 0.70 to 0.54. Sorts with no option moved by 12% either way, and the other cases by no more, but for one:
finding all of CSV's fields with `memchr` took its `--select` from 0.57 to 0.80, and was taken out again.

## A file that has its folder's column too

A file's own column wins over its folder, and `--where` skipped by folders unless the sample had such a column. So the rows depended on the sample.

| option | verdict |
| --- | --- |
| skip a file only once it is shown to lack the column | Reasoned, not built. Any record of JSON can have it, so a week of a year's Firehose would read all 52 |
| let the folder replace the value, as DuckDB does | Reasoned, not built. It changes values unasked |
| skip by the path alone, and make a bad row of one that is read and contradicts it | Built. Any answer has DuckDB's rows, and files that repeat their folder's value are now skipped too |

A contradiction inside a skipped file stays unseen, as in DuckDB. No rule can both see it and leave the file unread.

## JSON that readers take differently

- **A name twice** made a bad row only of a top-level key. It now does wherever an option reads a value.
- **A cut object** is followed by a good one if a `{"` breaks its grammar and starts an object that ends the line. Any last object would have made a row of `{"id":5}` in `{"id":1,"user":{"id":5}`.

## Reading less of Parquet

The store's checksum covers only a whole file, so a range must be read twice to be checked. That pays if under half of a file is needed.
The decoder gets zeros for the rest, and so is the same for both ways. Each piece's reader decides from the footer alone, since the pieces' CRCs must cancel if any is counted.

Statistics are tried on the condition itself, with a column as a value that may be anywhere between two bounds. Floats have none, since theirs leave NaN out, nor have strings that are compared as numbers.
The first version also skipped a group whose own column contradicted its folder, and so hid that refusal.
