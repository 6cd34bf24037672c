# Pieces of a file

A file of the result was one cell, held whole in a worker's memory, and took four writes: an opening, its piece, a completion and the copy that checks it.
So `--file-size 1GB` was refused, and the planner bought large workers to save writes. At 10 TB parts cost $1.00 of $5.50. At 100 TB OUTPUT's 3,500 writes a second forced cells of 800 MB.

## The decision

A file is N cells, its *pieces*. A piece is a whole file of the result's format. Its label has its summary, and the size, CRC-32 and CRC-64 of its head, body and tail.
A file is the first piece's head, every body, and for Parquet a footer that is made from the pieces' own. CRCs can be joined, so nobody reads a record to know the file's checksums.

One worker opens and ends each upload, and a piece gets into it in one of two ways:

- **It is streamed** by the merger of the file's first cell, if that has all the file's cells or finds the others stored. A *send* is one write of all the cells that are ready, up to half the pool.
  So a merger that is faster than its link makes fewer writes than it has cells, and never waits to fill one.
- **It is stored as an intermediate, and copied.** That is so for the cells at the start of a span, whose file began in the span before, and for the file at which an earlier attempt failed.
  A copy counts only if the store gives its CRC-32. Otherwise the worker relays the bytes: on MinIO, on moto, in a local folder, and under 5 MiB.

A streamed file is opened before its summary is known. So its label is an intermediate, which is stored before the completion. A step of *joins* takes any file that has no receipt.
The planner makes such files unasked for plain records, if the job costs over 10 cents or prefers cost.

## What faults do

| fault | what happens |
| --- | --- |
| a merger dies | It loses the file that it was streaming, of 16 cells at most. Those are made again side by side, and stored one by one, so no file is lost twice. |
| it dies after a completion | The driver lists the file, and so its cells are done. A joiner reads the label, and has the store check the file in up to 24 ranges. |
| a twin, or a slow worker's copy | Each has an upload of its own. One completion wins by `If-None-Match`, and the other upload is aborted. An intermediate is created only if it is absent. |
| a late piece | Its upload has been aborted, and it gets a 404. A late intermediate cannot enter a file. |
| a lost reply | A send is repeated under its number. After a completion, the worker finds the file and checks it. |
| an upload is aborted, or meets a 409 | The merger no longer has the cells. It stops, as if it had died. |
| a send would be under 5 MiB | The merger yields, and whoever goes on streams nothing. |
| a lost or damaged intermediate | Its copy fails or has another CRC. That one cell is merged again. |
| a lost or damaged label | It matters only if the receipt is lost too. The file's cells are merged again, and the file is kept if it fits them. |
| a damaged file | The check finds it. Its streamed cells are merged again, and the next edition is joined from them. So it is after the commit. |
| a resume | A stored file counts for all its cells. No upload is taken over. |
| `cancel` | A worker asks whether its job goes on once its upload is open, and `cancel` aborts uploads after it has stored the outcome. |
| the manifest is lost after the clean-up | It is stored again from a copy in `_job/`. |

`tests/interop/test_streamed_files.py` and `test_joined_files.py`, the checker's `scenarios/pieces.py`, and the simulator's `streamed` and `joined` histories try these.

The design rests on what S3's reference says: an upload has up to 10,000 pieces, all but the last have 5 MiB, a range is copied only from a source over 5 MB,
a copy can name its source's ETag, and its answer has the checksum of the kind that the upload was opened with. S3 itself was not tried. If it gave no such checksum, joins would be relayed: slower, and as safe.

## The options

| option | writes for a cell | 10 TB of clicks, with faults |
| --- | --- | --- |
| whole files | 4 | 168.8 s, $5.50 (simulated). They stay for cheap jobs and tables. |
| every piece an intermediate | 2 + 3/N | 178.3 s, $4.98 (simulated, e4cba5e5) |
| **streamed by one merger, but for straddling pieces** | 1 + 4/N or less, and N/2 for a span | **168.6 s, $4.64** (simulated) |
| one upload that mergers share | 1 + 3/N | 167 to 172 s, $4.56 (an emulation of its requests). Not built. |
| one large cell, streamed | under 1 | Reasoned, not built. A late fault costs a whole file's time, 13 s for a GB, and a job has no more mergers than files. |
| files that follow each attempt's span | 1 + 4/N | Reasoned, not built. It needs no join after a fault, and so saves about 2 s. But a name's bytes would depend on the attempt, and the commit would have to choose among files that overlap. |

The shared upload would save about 8 cents more, and has these troubles:

- A piece of an upload has no label, and cannot be read. Each summary would have to reach whoever completes the file.
- A piece cannot be written conditionally. A twin replaces it, and under KMS that changes its ETag, so a completion can fail at any time.
- Workers must agree on the upload's id, by one more record for each file.
- No piece but the last may be under 5 MiB, so it would need intermediates too.

## Figures

`skysort simulate --kill 1% --slow 1%`, one seed (simulated). "After" is the change of 7cc6169f alone, before the faster kernels that came just ahead of it.
The last row is from a draft of it, with `--concurrency 10000 --scratch-buckets 64`, and its "before" is 6d13babc.

| job | before | after | last mergers |
| --- | --- | --- | --- |
| 10 TB of clicks | 168.8 s, $5.50, 305,766 writes | 168.6 s, $4.64, 248,517 | 512 MiB for 640; files of 1.25 GB in 8 pieces |
| 10 TB, random | 222 s, $6.53 | 221.0 s, $5.87 | 512 MiB; 1.07 GB in 8 |
| 100 TB of clicks | 393 s, $87 | 389.5 s, $64.48 | 1,280 MiB; 4.08 GB in 12 |

At 100 TB, 99% of the last mergers had ended by 357 s. Some 55 that started together had been given 37 cells where the others had 30, and nobody took over from them.

A last merger at 10 TB makes about 70 writes, where it made 100: 33 sends, 3 copies of straddling pieces, 4 for each of 4 to 5 files, 11 more ranges of its last checks, and 8 records.
Its memory holds only two cells, so it sends them one by one. To hold them packed would save most of the 33.

On real processes: 1.2 GB with a 30% key, in two passes on four workers of 128 MiB and 20 MiB/s, with `--kill 1% --slow 1%`. The three ran in turn, three times on new data, and each result was verified (measured).
The machine had five times as many busy threads as cores, and the last row is a debug build, so the seconds show nothing.

| files | build | writes of parts, pieces, labels and checks | cents | seconds |
| --- | --- | --- | --- | --- |
| whole, the default | 33f789ab | 500 | 0.425 to 0.435 | 33.7 to 39.5 |
| `--file-size 64MB`, all intermediates | 33f789ab | 334 to 337 | 0.342 to 0.355 | 34.2 to 41.4 |
| `--file-size 64MB`, streamed | before 0b678454 | 230 | 0.285 to 0.298 | 34.2 to 41.2 |

### Wrong guesses

- That files of many pieces would make the writes negligible. A span has only 5 GB, and its last file must be checked in a second or two, so a span takes about 30 writes besides its sends.
- That the scheduler could go on judging a merger by its stored cells. It now counts those that have been sent.
- That a span is a worker's share. With `--timeout 20s` it is one file, and the streamed plan took 146 s for 134 (simulated). The forecast now counts the spans that the timeout allows.
- That labels matter only until the clean-up. A tester deleted the manifest of a finished job, and the sort made every file again.
- That a check which is late should be raced by a read. For a GB the read takes 13 s. A range that stalls is now copied again in smaller ones. With that and the faster kernels, 10 TB of clicks took 167.7 s and $4.64 (simulated, one seed).

## Joins alone, before streaming

`skysort simulate --size 200GB --keys clickstream`, with no faults (simulated):

| files | seconds | dollars |
| --- | --- | --- |
| 66 MB, the default | 14.5 | 0.33 |
| 1 GB, joined, at first | 28.6 | 0.51 |
| 1 GB, joined after the merge | 17.7 | 0.45 |
| 1 GB, joined at once by any merger that finds all the pieces | 21.0 | 0.45 |
| 1 GB, joined at once by the merger of the first piece | 20.8 | 0.34 |

The wrong guess in the second row was that a joined file could be checked as a part is. The joins' copies met the bucket's limit on writes, and a worker that has just been refused reads its part in place of copying it.
For a gigabyte that takes 13 s. A joiner now tries its copy again.

In the fourth row the mergers ended together, and 490 of them joined 200 files. The last two rows also have another plan, with 768 workers for 1,329 and more pieces.
That forecast spread the copies over the pass. But every span ends with a file's writes, all in OUTPUT's bucket, and the forecast now counts that queue. The rows were not run again with it.

The planner was made to join every eight cells, unasked. `--size 10TB --keys clickstream --kill 1% --slow 1%`, one seed (simulated):

| files | seconds | dollars | writes |
| --- | --- | --- | --- |
| 222 MB, whole | 168.8 | 5.50 | 305,766 |
| 1.19 GB, joined at once | 178.3 | 4.98 | 289,790 |

That is 9% cheaper and 6% slower, which the planner's own weights call a loss. So files were joined only if `--file-size` asked for it.
The saving is in smaller workers more than in writes. The loss is at the end, where 2,000 workers have ten writes each for a bucket that takes 3,500 a second (reasoned).

At 100 TB of random records, with the options below, the planner chose four pieces of 435 MB for a file. That took 469 s and $89.93, against 463 s and $98.89 (simulated, one seed), which its weights call a gain.
Commit e4cba5e5, which is in the history but not in the tree, lets it choose so. No test or document has been brought up to date there.

## Copies after a refused write

A worker read its part back whenever the store had just refused one of its writes. At large sizes OUTPUT refuses some all the time, though the copy goes to another bucket.
It now skips only a copy into OUTPUT's own bucket. One build with that rule switched, `skysort simulate --kill 1% --slow 1% --scratch-buckets 64`, random records, one seed (simulated):

| size | before | after |
| --- | --- | --- |
| 10 TB | 243 s, $7.00 | 222 s, $6.53 |
| 100 TB, with `--concurrency 10000` | 521 s, $118.39 | 463 s, $98.89 |

On real processes OUTPUT refuses nothing at 4 GB, and nothing changed. `benches/measured.py 4GB-mission --seed 1` took three turns with each build, on 32 idle cores (measured):
47.1 to 47.3 s and 3.08 to 3.09 cents at 035e1b6c, and 47.2 to 47.3 s and 3.07 to 3.08 cents at d2844c5c. That job joins no files.

## What remains

- Tables, compressed results and `--unique` stream only under `--file-size`.
- Files in partitions, and those whose pieces are under 8 MB, are joined only after the whole last merge. Those in partitions are checked by reading them.
- After a resume, a file that has no receipt is read, and not copied.
- `--keep-together` does not join. A group may not be divided between files, and the cuts do not know which of them end one.
- Progress and reports call a pass of joins a merge.
