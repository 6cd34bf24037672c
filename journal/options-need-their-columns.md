# An option that drops rows needs its column

A missing column was null everywhere. So [a merge filtered out its history](bugs/weekly-merge-filters-out-its-history.md), and [a renamed key collapsed a week](bugs/renamed-column-collapses-a-week.md). The only check was that some row of the job, or the table, had the column.

| option | verdict |
| --- | --- |
| Judge by the sample and the manifests. | It refuses before any work. But JSON's results list no columns, and a sample cannot show that no row has a member. Reasoned, not built. |
| Have the first pass note the columns that it meets. | Chosen. One rule serves every format. A split's label grows by five numbers, and JSON is searched only until a row has shown each column. |
| Keep all the rows of a file that lacks the key of `--unique`. | Such a result would repeat a key, which `verify` and every merge rule out. Reasoned, not built. |

The condition's columns are needed only if it has left out a row, so `error IS NULL` passes a week with no such member.

## New refusals

All are measured, against 0e7f4d76.

| feeds | newly refused |
| --- | --- |
| `benches/table_feeds.py`, 120 | none |
| `benches/merge_feeds.py`, 120 | 1, whose `version >= '4.10'` compared numbers in one week and text in the next. A first try refused 3, two of them for `<>`. |
| `test_random_feeds.py`, 300 | 68 or more, and at most 86 |

Four of five files in a random feed lack some column. In those 68, that is a key of `--unique-by`, and the old answer dropped the file's rows as duplicates of a null. The test now expects the refusal, and compares the rows without those files. No other random feed is refused.

## The law

`tests/interop/test_weekly_law.py` merges three weeks under random options, and compares them with one sort. One week may lack a column, or have only nulls or one odd value in it. A merge of even weeks may ask only two named questions.

On the seeds 200 to 1100, with no odd values, and 2000 to 3200, no chain gave other rows (measured). Five were refused without need, and fail the law: `--where` ruled out the whole new week by its folder, so options for its text met only the old Parquet. **This is open.**

With a different odd value in each week, 15 of 700 chains differed (measured):

- In two, `--where` guessed text in one week and booleans in another. That is now refused.
- In 13, the rows and their order were the same, but a column was numbers or times where one sort makes strings. `NA` in one week and an empty field in another do that, as do `3.1` and `3.10`. **This is open.** The first week has lost its spelling by then, so only a refusal could help, and it would stop every feed whose writer changes its word for null.

The laws of conversion in `crates/tables/tests/laws` still break on 26 and 16 of the seeds 1000 to 6000, and still skip such cases (measured). In nearly all, a conversion made strings of figures because of `NA`, and a later job took that word for a value. **This is open too.** Both have tests in `test_results_by_manifest.py` that are expected to fail.

## Also open

An independent tester (a model) found these. The first has a test in `test_needed_columns.py` that is expected to fail.

- The bad rows of an earlier result count as a share of the new files alone. A higher `--max-bad-rows` goes on with no work done again.
- The rules refuse some sound jobs: a batch of JSON in which no row has an optional member of `--where` or `--unique`, and a week whose text codes all look like numbers. `--where` on a folder also reads an old day of another schema, if the rows have that column.
- One misread of a file's first bytes, if it comes twice alike, makes a merge of Parquet and text fail.
