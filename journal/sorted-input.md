# Merging a sorted input in one pass

A weekly job sorted last week's result again, with the new rows: 168 s and $5.53 for 9 TB and 1 TB of clicks (simulated).
Now an INPUT that is a result in the job's own order is a *ready run*. It skips the first passes, and is one more source of the last merge.
That is built for fixed-width records, text and Parquet, with or without partitions. [The manual](../docs/reference/input.md) says which INPUTs qualify.

## What it gains

**Measured** by `benches/sorted_input.py` on a quiet machine: 4 GB on 32 workers with links of 10 MiB/s, `--kill 5% --slow 1%`. 6d13babc and f268b11f took turns, on three seeds, and `verify --input` passed every result.
One pass takes at least 11.9 s there. The target was 0.6 of the time, and the old bytes moved about once.

| job | | seconds | cents, median | reads of the old bytes | GB stored, median |
| --- | --- | --- | --- | --- | --- |
| a tenth of new clicks joins a result | before | 33.0, 34.9, 36.1 | 2.14 | 1.00 to 1.04, and again as runs | 5.5 |
| | after | 20.1, 20.2, 21.6 | 1.52 | 1.02 to 1.03 | 4.1 |
| ten results, in which one key has 30% | before | 35.7, 37.6, 37.6 | 2.09 | 1.00 to 1.03, and again as runs | 8.2 |
| | after | 20.8, 20.1, 18.5 | 1.60 | 1.07 to 1.10 | 4.0 |

The medians' ratios are 0.58 and 0.53. The first is narrow: one of its three pairs has 0.61. The later build also has the other changes since 6d13babc, so this is not the merge's gain alone.

Parquet was measured in the same way, with `--case parquet --gigabytes 2`: a result of 0.8 GB, and a tenth of new JSON. 05704c7d took turns with a build that had 90be86f1 and a few later changes.

| | seconds | cents, median | reads of the old bytes | GB stored, median |
| --- | --- | --- | --- | --- |
| sorted again | 19.1, 14.8, 15.2 | 2.22 | 1.02 to 1.06, and again as runs | 2.4 |
| merged | 12.8, 11.5, 12.3 | 1.24 | 1.39 to 1.69 | 1.2 |

The medians' ratio is 0.81 in seconds and 0.56 in cents. The old Parquet is read about one and a half times. A merger starts at a row group and reads the footer, and a killed worker's cells are read again, but I have not counted each cause.

Text gains less where the processor is the limit. A tester (a model) measured 398 MB of CSV and 30 MB of new rows on three local workers, twice each: 2.4 processor seconds against 3.2 for sorting again, and in gzip 5.5 against 5.7.

**Simulated** with `--size 10TB --keys clickstream --kill 1% --slow 1%` and one seed. Both targets are missed.

| job | at f268b11f | at a46171bd | target |
| --- | --- | --- | --- |
| `--sorted 9TB` | 92.8 s, $2.59 | 92.2 s, $2.80 | 82 s, $2.30 |
| `--sorted 10x1TB --sorted-file-size 132MB` | 106.7 s, $2.28 | 94.9 s, $2.25 | 75 s, $2 |

The first job became dearer as its plan changed: last mergers of 576 MiB with pieces of 105 MB, where they had 512 MiB and 158 MB. I have not looked into why.

The last pass cannot take under 63.6 s, because of its uploads. In the first job it starts at 20 s, after the new rows' two passes, and takes 72 s. So the target needs shorter barriers in the small job.
The second job starts to merge at 3 s, and is bound by the rate of one bucket: [see below](#ten-runs-in-one-bucket).

Sending the new rows' runs straight into the last merge would be slower, since a merger's streams allow only 761 runs, and so only as many sorters: 129 s, by adding up simulated passes.
Downloading old files early gains nothing, since the upload is the limit.

## Old files are pinned as any others

I had planned a record of its own for a ready run, which pointed to its manifest. Instead its files stay in the job's `Files`, and splits go around them. So a resume, `verify --input` and the check for changed files needed nothing new.
Each file and piece gets a *mark*: a key, an offset and a CRC. The bytes between two marks are a *stretch*.

Mergers first read those pins from the job's list. That is in one bucket, so the pins now follow each shard of the cuts, in the scratch buckets.

Equal keys go by source, so no split or group spans a ready run's place. The planner rates merging all ready runs, the largest half of them, and so on down to none, and sorts the rest. It prefers merging by 10%.

## Cells are defined by rank

Marks are over 100 MB apart, which is too far to cut at.

| option | verdict |
| --- | --- |
| cut only at marks, and let a cell store as many pieces as it needs | My first choice, not built. It needs spills in every cell, and files' sizes would drift from week to week. |
| a fine index beside every result | Reasoned. Every sort would pay for it, and no stored result has one. |
| guess a place by interpolating keys | Reasoned. Clicks' keys are lumpy hexadecimal text. |
| **cell *n* is the records from one exact rank to the next** | **Built.** |

A merger starts each source at a place that is surely early enough. It knows how many records lie before those places, drops the *lead* that is missing to its rank, and counts from there.
So cells are as even as in a sort, a hot key needs no special case, and a cell's bytes do not depend on where its merger started.

The lead is the price. One plain run needs none to speak of, since its place follows from the others' by arithmetic. Several plain runs are probed by bisection, a key from each in a round.
I guessed that a round would leave 0.6 of the lead. In a unit test it goes from 45,904 to 41,974, 21,271, 12,001, 7,154, 4,532 and 3,082, so the planner takes 0.55.
Compressed files and text can start only at a mark. Text has a decoder on a thread for each run, and counts rows where records count bytes.

## Ten runs in one bucket

Some 2,400 mergers each open ten files and probe them three times. That is about 100,000 reads of one bucket, or 19 s of its rate. All these are simulated, with one seed, on the builds of their time:

| try | seconds | dollars |
| --- | --- | --- |
| pins read from the job's list, with 303,000 requests throttled | 103.7 | 2.77 |
| pins beside the cuts, and larger result files | 95.7 | 2.24 |
| starts paced by the input's bucket, `PACE=1`, before the larger files | 107.3 | 2.63 |
| `PACE=1.5` | 118.1 | 3.08 |
| the same with `PROBES=2` | 123.2 | 3.19 |

Pacing failed, and is reverted ("Try pacing mergers' starts by the input's bucket", which was simulated on an earlier base).
This job took 95.7, 106.7 and 94.9 s on three builds in a row, so one seed cannot show a gain of less than 10 s.
Keys eight times as close in the manifest would need no probes, and give about 76 s (arithmetic).

## The proof

I took it that the commit's proof was enough: the records' checksums must add up, and parts and seams must be in order. A tester (a model) swapped two old records with equal keys. Sum and order held, and the result was not the stable sort.
So each stretch is held to its CRC before its last chunk is merged. A merger that starts within a stretch asks the store for the file's CRC, or else reads the stretch whole.

If the commit's proof still fails, the last pass is made again by workers that prove the old bytes first. That tells a misreading from damage, and names the file.
One such round was too few in 4 of 400 fault histories, so there are up to three.



Testers (models) compared 650 random merges of fixed-width records and 500 of text with independent sorts, and found no other wrong answer.

## One rule for rows

In 0.10.0 a merge of text failed in its last pass if it read an old row more strictly than the sort that wrote it, as when `:number` or `--quote` was left out. And a key that was only guessed to be text was sorted again, since the guess is judged on every row.
Both have one cause: the last merge is too late to refuse a row or to learn from it. So **a result is ready only if this job reads it as its own sort did**, and its manifest, of format 10, has all that a first pass would find: the census of each guessed key, and which columns have no values.

A column without values decides the result's type, so Parquet needs that before any merger starts.

| where it comes from | verdict |
| --- | --- |
| the survey reads every old footer | Reasoned. That is 10,000 more reads before the plan. |
| each merger reports it with its parts | Reasoned. It is exact, but changes labels and the commit of every job. |
| **the old sort's profile of its input** | **Built.** A column that only `--where`, `--unique` or `--type` emptied is missed, and keeps its type. |

A Parquet row's checksum is of its converted values, which change when a column widens. So a merger also computes the checksum that the old manifest counted, and the commit's proof is as before.

What went wrong on the way:

- The planner first found it quicker to sort the Parquet again. It sized the old files by what the new text expands to, which differed tenfold. It now sizes a result by its rows.
- The checker and a tester (a model) both found merges that failed late with "rows are too long": the plan forgot that the encoder takes its share of all a merger's memory, whatever the decoders hold.
- 0.10.0 hung when it merged five or more results of text. Each decoder held one of five blocking threads.
- A feed with `--type ts=epoch_ms` never merged, since the old timestamps were converted to the type that they had. A tester (a model) found it.

## Where the missed seconds go

Both simulated targets are still missed. These are 0.10.0's seconds, with one seed.

| | 9 TB and 1 TB | ten results |
| --- | --- | --- |
| before the last pass | 19.9: the new rows are sorted by 16.9 and merged by 18.8 | 3.0 |
| uploads | 63.6 | 63.6 |
| the last pass's start and tail, as in any job | 7.8 | about 8 |
| probes and leads, in one bucket | none | about 20 |
| all | 91.3 | 94.9 |

The first job costs $2.79: $1.52 for 91,200 GB-seconds, $1.05 for 210,000 writes and $0.21 for 518,000 reads. By arithmetic the new rows' passes cannot take under 12 s, so 82 s would need those and the last pass both at their floors.
In the second, a round of reads takes 3.6 s of the bucket's rate, and with no probe the leads would take 17 s. Each round leaves 0.55 of that. The target of 75 s is what is left with neither.

| option | verdict |
| --- | --- |
| closer keys in the manifest | Reasoned: about 80 s, by arithmetic. A manifest of 10 TB would have 53 MB, and every sort would pay for it in its labels and its commit. An index beside the manifest, which each merger writes for its own files, would avoid the first cost. |
| guess each place from the keys around it, and let the merge check the guess | Reasoned. In clicks some 8,400 users each fill over 5% of a stretch, and hold half of the rows, so guesses would often miss. The simulator's keys are smooth, and would show a gain that is not there. |

## What is left

- A result is sorted again if the job has `--where`, drops or retypes one of its columns, or writes to an Iceberg table. So is Parquet in Spark's legacy calendar, and once, a result of format 9 that is Parquet or has a guessed text key.
- A file in which no other source has a key could be **copied by the store**. In logs by time that is nearly every file. Cells would have to end at those files' edges, where they now end at even ranks.
- The repair of one new part proves each old file that it touches whole, where its stretches would do.
- Ready runs have no **middle pass**: those past half of a merger's streams are sorted.
- The simulator has sorted input only of fixed-width records, so merges of rows are tested under faults only by the checker.
