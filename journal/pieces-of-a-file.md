# Pieces of a file

A file of the result was one cell, held whole in a worker's memory. So `--file-size 1GB` needed workers of several GB, or was refused, and a table's files were silently made smaller.
Each file also took four writes: an opening, its piece, a completion and the copy that checks it. This page is about files that are made of several cells.

## The decision

The last merge stores each cell as an ordinary intermediate, a *piece*. A *join* then makes the file with one multipart upload, into which the store copies the pieces.

- A piece is a whole file of the result's format. Its label has its summary, and the size, CRC-32 and CRC-64 of its head, body and tail.
  A file is the first piece's head, every body, and for Parquet a footer that is made from the pieces' own. CRCs can be joined, so the joiner knows the file's label and checksums without reading a record.
- The joiner hands that file to the code that stores any part. Its payload names ranges of objects where another holds bytes, and only the sending differs.
  So one worker opens and ends each upload, and editions, revocation, the check and the commit are as before.
- A copied piece counts only if the store gives its CRC-32. Otherwise the worker reads, checks and sends the bytes itself. So it is on MinIO, on moto, in a local folder, and for pieces under 5 MiB.
- Where the store copies, the merger of a file's first piece tries the join itself, beside its next cells. It reports its last piece of that file only afterwards, with the file's receipt.
  A file whose pieces are all done, and that has no receipt, is handed to a worker at once. So nothing waits for the whole merge, and the merger's try only ever saves time.
- The CRC of a piece's copy speaks of the source. So the finished file is copied once more for its CRC-64, as every part is.

## What faults do

| fault | what happens |
| --- | --- |
| a merger dies | Its stored pieces stay. It costs the cell that was under way. |
| a twin of a merger | A piece is created only if it is absent, and both write the same bytes. |
| a late piece | It is an intermediate, so it cannot enter a file. The clean-up deletes it. |
| a joiner dies | Its upload stays open until the commit aborts it. The next joiner looks for the file, and checks it by a copy if it is there. No record is merged again. |
| a twin of a joiner | Each has an upload of its own. One completion wins by `If-None-Match`, and the other upload is aborted. |
| a lost reply | A piece of an upload is sent again under its number. After a completion, the joiner finds the file. |
| a lost or damaged piece | Its copy fails or has another CRC. The joiner reads it, and has that one cell merged again. |
| a damaged file | The check finds it, and the next edition is joined from the same pieces. |
| a resume | Pieces and files are listed as any cells are. No upload is taken over. |
| `cancel` | The joiner asks whether its job goes on once its upload is open, and `cancel` aborts uploads after it has stored the outcome. A late copy or completion gets a 404. |
| a mending after the commit | Pieces are kept until the job ends, so the file is joined again. A piece that has gone is merged again. |

`tests/interop/test_joined_files.py`, the checker's `scenarios/pieces.py` and the simulator's `joined` histories try these.

The design rests on what S3's reference says: an upload has up to 10,000 pieces, all but the last have 5 MiB, a range is copied only from a source over 5 MB,
a copy can name its source's ETag, and its answer has the checksum of the kind that the upload was opened with. S3 itself was not tried. If it gave no such checksum, joins would be relayed: slower, and as safe.

## Other options

All were reasoned, not built. A file has N cells.

| option | writes for a cell | verdict |
| --- | --- | --- |
| whole files, as before | 4 | It stays for small files. |
| pieces as intermediates, joined by copies | 2 + 3/N | Chosen. |
| mergers send their cells into one shared upload | 1 + 3/N | See below. |
| the same, with a stored note for each piece | 2 + 3/N | It cures only the first trouble below, for as many writes as a copy. |
| one worker streams a whole file into its upload | 1 + 3/N | A fault or a slow worker costs a file, and a span cannot be shorter than one. |

The shared upload is the cheapest. An emulation of its requests gave $4.56 for $5.53 at 10 TB, and $64 for $87 at 100 TB (simulated). But:

- A piece of an upload has no label, and cannot be read. When a merger dies, its stored pieces have no summary, so they are merged again, and a resume redoes them.
- An upload's metadata is fixed when it is opened, before the file's summary is known. The commit relies on labels when records are lost.
- A piece cannot be written conditionally. A twin replaces it, and under KMS that changes its ETag, so a completion can fail at any time.
- Workers must agree on the upload's id, by one more record for each file.
- No piece but the last may be under 5 MiB, and `--unique` or compression can make any cell that small. So it would need a second mechanism anyway.

## Figures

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

### By default?

The planner was made to join every eight cells, unasked. `--size 10TB --keys clickstream --kill 1% --slow 1%`, one seed (simulated):

| files | seconds | dollars | writes |
| --- | --- | --- | --- |
| 222 MB, whole | 168.8 | 5.50 | 305,766 |
| 1.19 GB, joined at once | 178.3 | 4.98 | 289,790 |

That is 9% cheaper and 6% slower, which the planner's own weights call a loss. So files are joined only if `--file-size` asks for it.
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

- Files in partitions, and those that are relayed, are joined only after the whole last merge. Those in partitions are checked by reading them.
- `--keep-together` does not join. A group may not be divided between files, and the cuts do not know which of them end one.
- Progress and reports call the join a merge.
