# Checking the rules for input with other inputs

The rules for [numbers](numbers-stay-numbers.md), keys, options, record sizes, titles and hidden names were tried by a model that had written none of them.
Results were read with pyarrow and compared with DuckDB's reading of the input, or with Python's `float` and `Decimal`. "Before" is 73652c9e. Counts are measured; which order a key "should" have is model-labelled.

## What was tried

| inputs | outcome |
| --- | --- |
| one table of 12 columns from 17 writers and formats: pandas, DuckDB, Polars, pyarrow, and nine formats of `printf` | No double differed from DuckDB's. `%8.3f`, and `%G`'s `INF`, gave text: mended, with R's `Inf`. `%+.3f` still does, since `+44` may be a code. |
| 145 kinds of key, 400 values each | Five that were refused before, such as `$60K` and `5,000+`, sorted as text in silence, and so did about 30 more of their kind. Mended. |
| figures in 5% or 35% of the rows, beside 8 kinds of other value | A recurring remark with a digit, or of over 24 bytes, outweighed them. Such durations were refused before. Mended: it counts once, as a word does. |
| 200 random mixes of seven ways to print numbers, each with three choices of the sampled file, after the changes below | 524 right, 76 refused with a way on, none wrong, and no mix with two types |
| `--skip-lines` with gzip, folders, divided files and earlier results; 22 titles | as documented |
| records of seven sizes with no `--record-size`; stars; 13 repeated or clashing options; `:text` on a resume; reruns and merges of earlier results | One fault: a rerun over a result with a folder `NULL` was "a different job", with two equal descriptions. Mended. |

## Amounts and versions

`2.50` beside `3.1` stayed text, because the rule compared only paddings.

| rule for text | verdict |
| --- | --- |
| one fraction is written in two ways, whatever the whole part | Reasoned, not built. It needs 27 bits and no set, but `2.50` beside `3.5` stays text. |
| one number has two spellings, and nothing else | Reasoned, not built. Python's `3.9` and `3.10` would become 3.9 and 3.1. |
| never, if a column has many values | Reasoned, not built. Codes of diagnoses such as `250.1` and `250.10` are many. |
| **one number has two spellings, or `4.10` is beside one of `4.1` to `4.9`** | Chosen. |

It needs the set of a column's short fractions, which each split reports. So the exact rule **cannot be had** at every size: beyond 500 different ones the set is dropped, and the paddings decide.
That costs little, since a large column from two writers, such as pandas and `%.2f`, has both `4.1` and `4.10` anyway. It stays text, and the summary names the cause.
The price of the gain: versions `2.7` and `3.10`, with none of `3.1` to `3.9`, now become doubles, as `3.10` and `3.11` always did.

## A key's type and the sample

A key was sorted as doubles only if its sample had one in more than its shortest digits. A later one made the column a decimal, or text.

| option | verdict |
| --- | --- |
| refuse the later one | Reasoned, not built. A week from pandas and a day from `%.17g` is sound input. |
| hold every key of fractions to doubles | Reasoned, not built. A late `4.10` or `007` would be lost or refused, with no long double in sight. |
| **sort each long double as its double, and hold the column to doubles only once one was seen** | Chosen. The sample can cause a refusal, but never another type. |

**Wrong guess:** that the splits' profiles were enough. A split that has the misfit and no long double cannot know that it is one, so the error lost its value and line, and two tests failed. The sample's finding is kept for that.

## Processor time

CPU seconds of the whole command with four local workers, from release builds run alternately on a busy machine (measured; least, median and most). The table has seven columns.

| rows | command | before | after |
| --- | --- | --- | --- |
| 5,000 | by an integer, to Parquet | 0.103, 0.107, 0.111 | 0.112, 0.125, 0.136 |
| 5,000 | by a name, to Parquet | 0.113, 0.122, 0.137 | 0.117, 0.124, 0.138 |
| 3,000,000 | by an integer, to Parquet | 6.3, 7.1, 8.5 | 4.6, 5.3, 6.5 |
| 3,000,000 | by a double, to Parquet | 6.4, 6.7, 7.1 | 7.1, 7.1, 8.2 |
| 3,000,000 | by a hash, to Parquet | 6.5, 7.4, 7.5 | 5.7, 5.8, 6.3 |
| 3,000,000 | by a name | 2.9, 2.9, 3.2 | 2.4, 2.4, 3.2 |

A key of doubles is now printed once more for each row, which probably explains its loss.

## The tests that the rules had changed

Each assertion that was removed or rewritten was read.

| change | verdict |
| --- | --- |
| Text became a double or a decimal, and the tests of text got other inputs. | As strict: each still names one type, and each cause of text still has a case. |
| Expected failures became tests of a fix, or of a stated limit. | Stricter: they assert one outcome. Those of limits pin a behaviour, and prove no fix. |
| Stars: inputs that were sorted are refused, and then sorted with `--allow-hidden`. | As strict. |
| The tests' commands get `--record-size 100`, and random records end with a line feed. | As strict, since `record_size.rs` tests the bare command. |
| A key of booleans refuses a late word. Lists of keys that sort as text got other values. | The behaviour changed by rule. Inputs such as `10C`, `18K`, `9G` are no longer asserted to sort. |
| The refusal of ids that outgrew their padding no longer had to offer `:number`. | Weaker. Restored. |

This check itself changed two: ` 2` and `1.5 ` moved from the list of texts to those of numbers, and `99.1`, `9.10`, `10` became `10.9`, `9`, `10.10`, which is still text.

## What is left

- A number after a word or a mark sorts as text, as a name does: `Week 9`, `#33`, `0xe40`, `="687"`. So do figures that are under half of a key's values.
- Strings that 0.6.0 converted and then sorted again carry no mark of a guess, so they are text.
- A key that was given `:text` on a resume still counts as a guess, so a later sort of the result asks again.
- `--skip-lines` believes its number. A file that lacks the title, and has no more lines than that, is left out whole with no note.
