# Using 0.11.0

A tester (a model) that wrote none of the code used the release build of 73b28c7e, and compared answers with its own model of the rows, pyarrow and DuckDB. It went by the manual, and read the tests and the latest changes to aim its trials.
Everything here is measured, once, on a loaded machine, against the stand-in, moto or local files. "Before" is e5cedd5a. The scripts were not kept, so each finding gives its steps.

## Found

None is new since e5cedd5a. All stood in 73b28c7e.

| finding | steps | what happens |
| --- | --- | --- |
| `--unique` drops the folder `07` for `7`. | Sort `v=7/` as CSV, convert the result, and merge raw `v=07/` with it under `--by v --unique`. | One row is left, with exit 0. If `v=7/` is converted at once, the merge is refused. |
| `--unique` drops `4.0` for `4`, `4.00` for `4.0`, and `-0.0` for `0.0`. | Convert one week to Parquet, and merge it with the other under a key with no type. | One row is left, with exit 0. The first two are refused as text, and come from plain columns too. |
| `compact --unique-by` reorders equal keys. | In a table by `k`, append `k=1, e=9` and then `k=1, e=3`. Compact with `--unique-by e`. | The newer row now stands first, so a later `--unique-by k` keeps it. |
| A joined file keeps a slow name, and can stop its job. | Sort 97 MB of CSV with `--to parquet --file-size 20MB --memory 96MiB --local --workers 1`, under `--servers 1 --server-rate 400kB --fault-keys 00000001.parquet`. | The completion is sent twice, and both time out after 75 s. One alone should take about 41 s. After four tries the job stops with `outage`. |
| A lone file keeps a slow name. | Sort into one file, or resume with only the slow file left. | The answer is right, but slow: the worker has no other upload to compare with. |
| An error hides the way on. | Append `169.5` to a column of longs. | It says that the type is for good, and does not name `compact --type`, which works. |

## What held

| subject | trials | result |
| --- | --- | --- |
| Slow names | Streamed files and parts of one piece, as CSV, zstd and Parquet, in partitions and in tables, with killed drivers and workers, and lost replies. | In every job that finished, the folder's parts had each row once and in order. `cat`, `verify` and a later merge or `compact` agreed. No upload or intermediate of its own stayed, and a calm job kept plain names. |
| `cancel` | Four jobs, each killed as a part moved. | Three left only `_job/`. The fourth had all its parts, and was refused as the manual says. |
| Tables | 60 random histories of 12 steps: `append`, `delete`, `compact`, `--unique-by`, `sort` and `expire`. Conditions had lists of up to 9,000 values, `NULL`, `1e2`, `-0` and quotes. | The rows and their order were right after each step, once the model had the reordering above. After the last `expire`, the files held exactly the live rows. |
| Encodings | 89 columns of 11 types: null, constant, rising, sparse and random. From 1 to 60,000 rows, under three codecs. | pyarrow and DuckDB read the input's values. Files were at most 0.8% larger than before. |
| Folders' spellings | 234 merges: 26 pairs of weeks, by nine routes. | 102 were right, and 50 were refused as before. 42 are newly refused, and each had lost a row before. 40 drop a row, as in the first two findings. |
| `deploy` | On moto: 256 scratch buckets, then 65, 3 and 101, and `undeploy`. A sort with 256 on the stand-in. | Each step left the right number of buckets, and the sort left them empty. |
| Advice of `--dry-run` | Quotas of 10 and 1,000, with 0 to 256 buckets, and slow links. | It promised 55 s with 2,000 workers and 256 buckets, whether there were 0, 1 or 256 before. The promise was not run. |
| `gen` | Records and JSON Lines, under killed, doubled and vanished workers, and hung uploads. | The bytes were those of a calm run, and no upload stayed. With 35% of workers vanishing it took up to 123 s, against 2 s. |
| A year | 51 weeks with late rows, a new column, a changed type, a backfill, `--replace`, erasure and `expire`. | All 34,164 rows were right, and no file kept the erased user. |

Not tried: a zstd file of several pieces that moves, the CloudFormation template beyond printing it, and catalogs.
