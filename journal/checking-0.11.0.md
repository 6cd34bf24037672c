# Checking 0.11.0

An outside test of the release's new commands, its merges and its fault handling, and a review of its changed fault tests. Its author, a model, wrote none of that code.
All runs were of real processes, on 32 cores under a load of 60 to 320. Only the changes to `tests/promises` were kept: the other runs used throwaway scripts, often on authors' drafts, and cannot be repeated from this history.

## What broke

| find | how it showed | outcome |
| --- | --- | --- |
| `delete` removed rows that were not meant, and exited 0. | A partition was compared with a mistyped literal as text. `month < '2026-2'` took all of 2026, and `n <> 'x'` the whole table. | Fixed in 2821d66b, and tried again. |
| `delete` changed the order of equal keys. | The rewritten old file became the newest run, so `compact --unique-by` then kept the second row. 7 of 9 histories with a delete showed it. | Fixed in a9adb970, and 24 such histories were then stable. |
| A dropped field reached the table. | One row with the flat name `ctx.ip` made `--drop ctx.ip` spare every nested one. 0.10.0 does that too. | Fixed in 7f9f75fa, and tried again. |
| `compact` failed on a table that had gained a column, if some files could stay. | The fix for the order gave `delete` the same path, and 4 of 14 histories then met it. No row was lost. | Fixed in f64e708d, and those four then passed. |
| A merge of Parquet failed late on workers of 64 MiB. | 2 of 8 histories, where a sort of the raw files fits. | Those two now sort again, and are right. |
| A feed with `--type ts=epoch_ms` never merged. | Each week took as long as a sort of everything. | Fixed in 040cc1d4, and tried again. |
| An erased value that names a partition stays in a few files. | A manifest, a sort's checksums and an empty local folder had it. | The guide admits the first. The fix for the others was not tried again. |

The wrong guess was that kills and races would lose rows. None did. All three wrong answers came from one calm command with ordinary input.

## What held

| histories | judged by | number | wrong |
| --- | --- | --- | --- |
| a table's life: `append`, `--replace`, `delete`, `compact` and `expire` under kills and races, beside pyiceberg's appends, deletes, tags, rollbacks and delete files | a model whose conditions DuckDB judged; pyiceberg; a search of every file and old version for erased values | 81, most local, and some in the stand-in, its catalog and MinIO | 0 |
| delete files on dropped, promoted, nested and added columns, two partition specs, `add_files`, a table of 0.10.0 | the rows that the format's rules give | 22 | 0 |
| `register` beside a writer, half of them killed | the rows, and that the folder is refused | 12, with a mock catalog | 0 |
| late rows and `compact`, with no delete | a stable sort, in one run | 14 | 0 |
| weekly merges of Parquet and text, with partitions and duplicates | a stable sort | 40, of which about 25 merged | 0 |
| merges with codes, versions, nulls and mixed kinds | 0.10.0, which sorts again | 229 | 0 |
| records that are nearly in order | numpy | 32, of which 7 left out the middle pass | 0 |
| `--where` on Parquet and CSV | 0.10.0, and for Parquet DuckDB | 151 | 0 |

| the promise checker, on new seeds | build | trials | failed |
| --- | --- | --- | --- |
| tables, merges and streamed files | b874902c, for debugging | 26 | 1, by the checker's fourth error |
| all scenarios, at random | b874902c | 43 | 0 |
| workers, buckets, bills and cloud drivers | the build for the cluster, with the rules for an uneven store | 63 | 0 |
| servers of uneven speed, with damaged parts, kills and handovers | the same | 12 | 0 |
| all scenarios, at random, stopped early to free the machine | the same | 33 | 0 |
| its data and rules on MinIO, with killed workers and drivers and a paused store | the same | 16 | 0 |

**The checker has not run on the release's last build.** So it has not seen a streamed file move from a slow name, a middle pass left out, or the last changes to handovers. Its table scenarios have no `delete` or `expire`. Nothing ran against Spark, Glue or AWS.

## Times

These are processor seconds, since the machine was loaded, from one run of b874902c on four cores. The large input is 2.2 million rows, or 275 MB of JSON.

| step | 2,200 rows | large | DuckDB, large |
| --- | --- | --- | --- |
| `delete` of 5,000 users by `IN` | 0.68 | 22.5 | |
| `delete` of one user | 0.16 | 4.2 | 7.3 to filter and write all |
| `cat` of the table; with delete files | 0.06; 0.09 | 7.3; 10.4 | |
| `sort` of ten elevenths of it, with `epoch_ms` and `map` | 0.14 | 10.0 | 13.3 |
| `compact` | 0.14 | 4.8 | 9.3 |
| `expire` | 0.11 | 0.2 | |

The long `IN` was the worst gap. Filters were rewritten afterwards, and it was not timed again. On the small input DuckDB, in a running process, takes 0.02 s. Python adds nothing that could be measured.

## The checker's own errors

A second model read the first four changes.

| old check | new check | why |
| --- | --- | --- |
| Records in zstd have format 3. | It is 9 if the manifest lists pieces, and otherwise 3. | `compressed-files-have-pieces` fails by the old rule. |
| Pieces are no pass if a logged task joins them at once. | Under `--local`, the job's record says that. | No log has local tasks. `local-workers-stream` fails by the old rule. |
| A job that the store stalls stops at its cost limit. | It may finish within the limit, and that trial is played again from a new seed. | In seed 87009 only one worker waited. The store healed after a minute, and the job rightly ended at four fifths of its limit. |
| The large late editions need a damaged part. | They need a late write. | **Taken back.** It is stricter, but with 0.11.0 the write was not late in any of seven trials, at 80 s each. So large late editions stay untested on real processes, until the scenario can hold such a write back. |
| A compaction is killed at its write of the taken files. | Only an append is. | It makes no such write, so two seeds in twelve failed on 0.10.0 too. |
| `--json` counts the files of all its command's sorts. | It leaves out a sort whose every file that command then replaced. | The product changed on purpose: a compaction of two sorts had claimed 8 rows of a table of 4. One exact count is still demanded. A sort that is partly replaced counts whole. |

The second change at first crashed on a plan with no merges. That ended one trial on MinIO, which was played again.

## The changed fault tests

These were judged by reading.

| test | change | verdict |
| --- | --- | --- |
| a planned handover leaves no slot idle for 2 s | Its draft failed at 12.8 s, and lost its kills. | Weaker, and the system is not mended. The draft is back as an expected failure, and a known issue. |
| a standby's late first record | Deletions were spared the stall. | Weaker at first, since that spared the standby's own. It now runs both ways. |
| only a range that stalls is copied again | 12 ranges for 4, and 2.0 s for 2.1 | As strict: a stall still costs three copies. It adds a second stall. |
| a large upload in a slow store | It must succeed at every lag. | Stricter. |
| a jammed worker is never overdue | It may be, and then gives up only cells that it has not begun. | The rule changed on purpose. It is weaker in one case: nothing holds that a jammed worker with peers is not copied. |
| a copy of a record counts only while a listing shows its ETag | Moved to `ReadAhead`, which replaces that code. | As strict. It no longer uses a real store, and adds that a copy counts once. |
| a compaction rewrites 66 or 131 rows | It rewrites exactly the rows of the files that went, all of one partition of that size. | As strict, now that files may stay. Every partition must then be one run. |
| tables with delete files | The right rows, in place of a refusal. | Stricter. The model's seeds now draw other steps. |
| another table in the same location | pyiceberg makes the twin. | The same assertion. |
| the year of a table | With Spark, that reads every week and DuckDB does not. | Fair, since the run without Spark keeps DuckDB. |
| a merge that reads old rows more strictly | It sorts again, where it failed. | Stricter. |
| merged histories, in the simulator and the checker | Shared helpers. | The same draws and rules. |

## The manual

The cut of the changelog kept every step of an upgrade, but lost about ten warnings, and advised a `verify --input` that refuses an earlier release's job.
The cut of the docs lost three limits that still hold, and named a `resume --max-bad-rows` that does not exist. c1e8699b answers these finds.
