# The store checks its parts, by copying them

## The problem

An ETag and a CRC say what a store received, and not what it has kept. So each part was [read back](bugs/part-kept-damaged.md) through its worker's link.
That was 33 s of the 210 s of 10 TB of clicks, and 69 s of the 295 s of random records (simulated). The assurance had to stay.

## Options

| option | verdict |
| --- | --- |
| HEAD, GetObjectAttributes, or a GET of one byte | each missed other bytes under sound metadata, on MinIO and on the stand-in (measured) |
| **UploadPartCopy into an upload with CRC-64/NVME** | built. The store was sent only a CRC-32, so it must read the bytes to give this one |
| CopyObject to a name among the intermediates | reasoned, not built. It needs no new permission. But a versioned or replicated bucket would keep each copy, and one that was given up could land after the clean-up |
| the copy's ETag, which on MinIO is a fresh MD5 | reasoned, not built. A worker would need the MD5 of each part, which costs more processor time than the read |
| no check | not built. It fails the test of `--corrupt-object`. A copy that takes no time stands for its seconds below |

## The design

- **Memory is freed after the PUT,** and up to eight checks run beside the span. So a worker can no longer store a damaged part's next edition itself. It gives no receipt, and the driver has the part read and repaired.
  A repair is still read back while its bytes are held.
- **Nothing measures whether copies are slow.** A read races a copy once the worker would wait for it: eight later parts have been stored, or the span is over. The link is idle then anyway.
- **A copy gets one try.** Any failure leads to a read. MinIO refuses the copy, and moto gives no checksum; the worker then reads for the rest of its span (both measured).
- **Parts under 1 MiB are read.** A copy is billed as a PUT, which is 12.5 GETs. That bound is reasoned, and [was later made a time](crowded-links.md#copying-small-parts).
- **No upload stays open.** A worker first aborts an upload that does not exist, which is free and shows that it may. Its copies take eight part numbers in turn, so a killed worker leaves eight at most.
  All of a job's uploads have one name, and the clean-up finds them with one listing. A scratch bucket aborts them after a day.

## Figures

10 TB under `--kill 1% --slow 1%`, simulated, with one seed each. Between seeds a run differs by a few seconds, which is why 20 MB/s can beat 80.

| check | clicks | random records |
| --- | --- | --- |
| read back, at 73652c9e | 210 s, $5.07 | 295 s, $6.33 |
| read back beside the span, with slim replies: what a store that cannot copy gets | 196 s, $4.98 | 289 s, $6.30 |
| a copy at 80 MB/s | 182 s, $5.23 | 228 s, $5.95 |
| a copy at 20 MB/s | 179 s, $5.31 | 230 s, $6.05 |
| a copy that takes no time | 175 s, $5.20 | 222 s, $5.93 |

The second row is the commit "Have the store check each part by copying it", whose simulator has no copies yet. The later rows have the planner's change too. The fees of the copies are about $0.40 in each of them.

Measured on real processes: `benches/measured.py 3-hot-mission 3-hot-mission-slow-copies --together 2 --gigabytes 4`, on a quiet machine of 32 cores. That is 4 GB with a 30% key on 32 workers with 10 MiB/s,
whose links need 36 s. The two commits ran alternately, three times each, on new data, and every result was verified. Both were built without link-time optimization.

| check | seconds | cents |
| --- | --- | --- |
| read back, at 5c3211eb (six runs) | 56.2 to 61.2 | 1.93 to 2.19 |
| a copy at 80 MB/s, at affb6706 | 43.5, 44.2, 44.6 | 2.03 to 2.06 |
| a copy at 20 MB/s | 42.9, 44.3, 45.1 | 1.94 to 2.05 |

The workers' time that is saved pays for the copies, and no more. A job with no check was not run. Under a load of 100 or more, single runs of either kind took from 48 to 94 s, and showed nothing.

The speed of S3's copies is not published, and whether it throttles 1,200 a second is not known. `skysort doctor` measures the first.

## What it costs

A job of small parts pays more. 1 GB in 384 parts, on eight workers of 128 MiB, has 384 PUTs more, which is a third of its $0.006 (simulated).

## What went wrong

Each of these was found by a test of the simulator that was there already.

- **A store with 446 writes a second made a job 11% slower than its limit.** Copies competed with parts. A worker now reads a part if the store has refused one of its writes since the last.
  That now holds only where the copy goes to OUTPUT's bucket. A scratch bucket has a limit of its own, and the read takes a link that is already full ([figures](pieces-of-a-file.md#copies-after-a-refused-write)).
- **The cost limit was passed by 2%.** The driver expected one write for each part, and so stopped its workers too late. Counting the copies left 0.5%. I then guessed that the driver's own requests
  were the rest, and kept those back, which changed nothing. The cause was that a slow worker writes more records than its course has. It is now expected to keep its own pace.
- **A bill was 5.2% short.** A slow worker that is stopped runs until its next record, and was billed only for as long as its peers ran. The shorter job made that show.
- **One seed gave two histories.** tokio's `watch` wakes its receivers in a random order.
