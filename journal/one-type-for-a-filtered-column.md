# One pinned type for a filtered column

## The problem

Release 0.9.1 gave five wrong answers in text and `--where`, all with exit code 0. Each was reproduced before it was mended.

| input | what happened | the rule now |
| --- | --- | --- |
| `""` in a key of CSV | It became a null, but only if the column was a key. | In text, `""` is a value. |
| A partitioned result of text | Its folders gave `--where` a type, and its folder for null hid `NA`. | The rows decide. |
| `ms >= '2026-11-03'` over numbers | The two were compared by their bytes, and every row was dropped. | A literal of another type is refused before the job starts. |
| `x IS NULL` over only `NULL` | The column was taken for text, and every row was dropped. | The job asks. |
| Logs whose `#Fields` lines differ | Columns were swapped. | They are refused. |

Beneath the first four lay [the binding](one-binding.md). A column had a guessed type, but each value was still read by its own looks.
Every split reported 15 bits for each column, and after the first pass a dozen tests of those bits decided whether the guess had been wrong and had mattered. That error named no row.

## The options

| option | what it gives | verdict |
| --- | --- | --- |
| Keep the bits, and add a case for each wrong answer. | The fewest refusals. | Three releases did this. |
| Trust the sample, and compare whatever comes. | The least code. | Reasoned, not built. `x < '5'` would depend on which files were sampled. |
| Pin the type, and make a bad row of any value that contradicts it. | Errors name a row, and splits share nothing. | Chosen. |

The pin is safe by a short argument. If every value fits a guessed type other than text, all the rows would have given that type. If the sample has a word, all the rows give text.
That leaves a sample with no value at all. There a value has two readings, and its row is bad only if the condition tells them apart.

Three uses need no guess, so a late word stops none of them: a bare number or a timestamp as the literal, `LIKE` alone, and a search for a word.

## What it gains and costs

The change is 0932e44f. It took 340 lines out of the source, net, and the report out of every split's label and every stage.

The laws ran on the seeds 1000 to 5999, with `LAW_SEEDS=1000..6000 cargo test -p skysort-tables --test laws` (measured):

| the answer does not depend on | broken | ordinary runs refused | odd runs refused |
| --- | --- | --- | --- |
| the sample, the order of files or their division | 0 | 0 of 9,745 | 4,136 of 15,255 |
| a limit on bad rows | 0 | 0 of 3,898 | 1,540 of 6,102 |
| statistics | 0 | 0 of 3,898 | 1,008 of 6,102 |

In an odd case a fifth of the values are junk. The first two laws allowed 25% of those runs to be refused, and now allow 30%.

A throwaway script also gave 0.9.1 and this change 1,000 seeded feeds of ten files each, with one column of eight ordinary kinds, nulls in six spellings, and one of nine conditions (measured).
None got a new refusal, 15 were refused by both, one was newly accepted, and 969 gave the same rows.
In 14 a column that was compared as text is now stored as strings, as postal codes are whose kept rows have no leading zero. In one, `""` in a key of codes is no longer a null.

The filter's speed was not measured again.

## Wrong guesses

- **That a text result's other folders could always be trusted.** Six of 150 seeded feeds gave other answers once they were partitioned, even with the folder for null read.
  A folder `k=true/` does not say whether JSON had quotes, so with a folder `k=NA/` beside it, all are read. `PARTITION_SEEDS=150 pytest tests/interop/test_where_rules.py` runs them.
- **That the first edition's branches served only old jobs.** A table had that edition while it was being sampled. Without the branch, the sample refused half of a surrogate pair before `--type` could allow it.
- **That any word which the condition leaves out says nothing of the type.** `sku <> 'A12'` then made numbers of `123`, and refused ordinary feeds. Only a word without digits counts now.
- **That a literal could stand for a double.** That widened stored floats, and `f = 0.1` found nothing. It stands for the narrowest number.
- **That a partition's type could change after the condition had its own.** `--partition-by x` makes text of `5.0` to keep its spelling, and `x > '20'` then compared bytes. The job asks instead.

## What is not done

- Logs are refused, and not matched by name. A split in the middle of a file would need that file's first lines, which only files with a header get today.
- A log that gains a field at the end of its `#Fields` line still has the wrong number of fields.
- `text/own_values.rs` stays, since `append` still passes a folder's type as if the user had given it. It can go when that type is a pin.
