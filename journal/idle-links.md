# When a worker's links are idle

## The problem

Four workers took 106 s for 10 GB of random records in three passes, where their links need 95.4 s. A cell is uploaded only when it is complete, and
a run holds its pages until its upload is acknowledged. Those two were the suspects.

## What the links showed

The stand-in's request log gives each invocation's bytes in each direction, and the times of its first and last upload. Unless the machine is busy, both
directions are full in the middle of a span. One is idle at each end: 1.4 s for a sorter with runs of 76 MB, and 0.9 s for a merger with cells of 52 MB.
So the suspicion was half right. But the traced run had 29 spans where 12 would do, and 18 cuts and digests in the same four slots.

The planner had chosen eight batches, for a smaller fan-in. A span stays within one batch or group, and the forecast counted one span for each worker.
With 2,000 workers and 130 batches that is true, and its constants had been fitted there.

## One batch a worker (6dbab54, kept)

The forecast now counts a span's overhead once for each batch or group that a worker takes. Simulated means of three seeds, in three passes on one bucket:

| seconds, before and after | random | clicks |
| --- | --- | --- |
| 10 GB on 4 workers | 107.0, 100.4 | 80.7, 76.2 |
| 10 GB on 3 | 139.4, 132.9 | 104.6, 100.8 |
| 20 GB on 10, with faults | 86.4, 81.5 | 65.4, 62.1 |
| 50 GB on 7, with faults | 297.8, 281.5 | 220.1, 213.2 |

Each is also 5 to 12% cheaper. Jobs on 32 and 100 workers kept their plans. [Real workers](../docs/internals/performance.md#four-workers-as-lambda-gives-them) agree within 2%.
This is where one of their runs on random records spent its 5.3 s beyond the links' floor:

| seconds | spent on |
| --- | --- |
| 2.0 | the sort: cold workers, and the first run's download and merge |
| 1.0, 0.9 | each merge: its openings and its first cell |
| 1.0 | cuts and digests between the passes |
| 0.4 | the driver's start and commit |

## Small cells at a span's ends (reasoned, not built)

The first idea was to start a span with small cells, so that its uplink starts early, and to end it with small ones. It gains nothing where both directions
carry the same bytes. Whichever cell is largest, all before it and itself must come down, and then itself and all after it must go up. So a span takes its
bytes' time plus its *largest* cell's, in any order. That covers every pass over random records, and the middle pass of any.

For clicks, the first pass could end with small runs and the last could start with small files, for about 2 s at 10 TB. But cells are fixed before spans are,
and with 2,000 workers the spans' ends fall anywhere.

## A part uploads while it is merged (bounded, not built)

| stand-in for it | gain |
| --- | --- |
| four real workers, with files of 13 MB in place of 52 | the last pass takes 32.2 to 32.5 s, and not 32.7 to 32.9; a third more requests |
| 10 TB simulated, each upload starting with its merge (4fbae58, three seeds) | random: 1.7, 2.0 and 1.9 s; clicks: 1.3, −0.8 and 1.3 s |

A PUT states its length and label first. The checksum could trail, and the length could be known if cells ended at exact ranks. But the label holds the part's
summary, so the commit would have to read every part whose receipt was lost with its worker. That is a new path in the commit, for under 1%. A merged cell
starts with its index and may be compressed, so it cannot be sent early at all.

## A run's pages are freed as they upload (ccc47c7, reverted)

It works. Four real sorters of 128 MiB on links of 5 MiB/s sorted 1.6 GB, for which the links need 76 s. These are the first pass's seconds, on three seeds:

| runs | no faults | 10% of requests answered 500 |
| --- | --- | --- |
| 40 MB, so that two fit | 85, 85, 85 | 121, 92, 111 |
| 80 MB | 144, 143, 143 | |
| 80 MB, freed as they upload | 93, 93, 93 | 124, 139, 170 |

So it allows runs of twice the size, but a larger run is itself slower by its own time on the link. It pays only where reads are so scarce that runs must be large.
Simulated at 10 TB, with all of a run's pages freed as its upload starts (4fbae58, three seeds):

| | kept | freed |
| --- | --- | --- |
| random, 16 scratch buckets | 224 to 227 s, $5.61 | 223 to 225 s, $5.56; the same plan, and the sort ends no sooner |
| clicks, 16 scratch buckets | 175 to 178 s, $4.84 | the same |
| random, one bucket | 262 to 266 s, $7.49 | 258 to 262 s, **$6.22**: sorters of 1 GiB, and not 1.5 |

The default gains nothing, and an upload would have only one try: no retry after a 503, no hedge, and no other home. Each failure costs the rest of a span a new
worker. It is the lever to take if one bucket's price matters. It should then free pages only where two runs do not fit, and only in a span's first attempt.
