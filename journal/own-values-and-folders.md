# A folder rules out only the rows that have no value of their own

## The problem

A row's own value wins over its `name=value` folder, but `--where` skipped files by their paths. [So it lost rows](bugs/own-value-in-a-skipped-folder.md).
A first fix read every folder if sampled rows had the column. It missed a column that only skipped files had, left `append` as it was, and let one broken line of an old day stop the job.

## The rule

A file stays unread only if it is certain to have no such column. No sample decides that.

| a file that its folders rule out | is |
| --- | --- |
| a part below its own result's partition | not opened |
| Parquet whose footer lacks the column, or is cut off | not read further |
| CSV or TSV whose first 64 lines, other than blank ones, have no field of that name | not read further |
| a compressed stream that is damaged from its start | not read further |
| another file that cannot be read, such as UTF-16 or bzip2 | refused, since it may have the column |
| other CSV, TSV and Parquet | read as any file is. Parquet's bounds still spare its row groups. |
| JSON | searched. A record is judged only if it has the member, and a broken one is bad only if it names it. |

What such a file leaves out is not counted, and its columns do not count as seen. So a manifest's `filtered` is the same whether or not it was read, and an old day cannot hide that this week has renamed a column.

`append` takes a file whole and once. Taking `dt=1/` for one stray row would lose its other rows to the later `--where dt=1`.
So a probe searches those files first. If it finds no row they stay new, and otherwise the command stops and names two ways on.
The search [reads only the condition's columns](bugs/search-of-old-days-stops-appends.md).

## The options

| option | verdict |
| --- | --- |
| Skip no file. | Tried before. It broke 21 tests of 258: `append` took files that were meant for later, and junk in an old folder stopped the job. |
| Look at each file's start, in JSON too. | Reasoned, not built. It is cheap, and wrong for a member that first comes deep in a file. |
| Let the folder replace the value, as DuckDB does. | Reasoned, not built. It changes values unasked. |
| Look at headers and footers, and search JSON. | Built. It is the cheapest rule that is right for every input: two files of JSON can differ in one record alone. |
| Have a table remember which files it has searched. | Reasoned, not built. It would spare a standing condition its repeated search, and needs a new record. |

## What it costs

One week of 52 folders, each with one file of 20,000 rows that lack the column. The job's bytes are measured with `--dry-run`, against c7448cdb.

| format | bytes before | bytes now | for each file that is ruled out |
| --- | --- | --- | --- |
| CSV | 377,789 | 377,789 | its first 16 KiB, read twice |
| Parquet | 273,062 | 273,062 | that and its footer |
| JSON | 737,782 | 38,293,554 | that, and then all of it |

`--include` and `--exclude` choose files by their names alone, and cost none of this. The plan says so whenever it searches JSON. A job without `--where` does no more than before.

- The looks are reasoned to take two minutes for the 131,072 files of one surveyor, at 30 ms a request.
- `append` looks at up to 1,000 files from its own machine, and leaves more to its probe's survey. It searches again in every run, and `--dry-run` says how much, and plans the append that follows.
- A cut or damaged file of JSON in a folder that is ruled out now stops a `sort`, as does JSON there beside wanted CSV, or drift among files there that have the column. `--exclude` goes on.

## Wrong guesses

- The first probe set all bad rows aside, so that old junk would not stop it. It then passed over a row that satisfied the condition and had a bad key. It is lenient again, now that it reads no key.
- The probe was held to the table's names and folders. Old records without the key, and a folder `k=tmp` beside a column of numbers, stopped sound appends. So did a junk file among over 1,000 of CSV, of which the probe sampled all though it read none.
