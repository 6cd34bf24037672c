# The empty minute between two merges

## The problem

At fb35f82, 5 GB on 2,000 real workers of 128 KiB/s took 260 to 276 s, and the fleet was nearly empty for a minute between the merges.
The simulator was thought not to see this. It does: with the same options it gave 272 s, with 47 s between the last merged cell and the
first file of the result. Nobody had run it on that job, and its summary names only the passes that move records.

Two steps filled the gap.

- **The digest** of a group read the head of each of its 287 cells, and stored all their indexes again: 290 kB each way on one link.
- **The last pass's cuts** were placed by 7 workers. Their number came from a constant, the bytes of index that a worker gets through
  while a bucket serves a read. It was right for 75 MiB/s and 250 times too large here, so each shard moved 5 MB.

## Options for the digest

| option | verdict |
| --- | --- |
| boundaries that all groups share, chosen from a sample, so that the last pass needs no cuts | It needs the whole first pass or a sample that can be wrong, and so a second mechanism behind it. Reasoned, not built. |
| each merger places its own cuts | It doubles the last pass's reads: 22 s more on one bucket. Reasoned, not built. |
| entries travel in replies, and the driver writes the digest | 3.6 MB each way on the laptop's link at 10 TB. Reasoned, not built. |
| indexes for fixed stretches of cells, whose names are known | Spans do not end where stretches do, so about a quarter of the cells would have none. Reasoned, not built. |
| the digest lists the spans' indexes | 16 LISTs cost as much as 200 GETs, which is most of what it saves. Reasoned, not built. |
| **one index a span, named by the driver; the digest is only a directory** (84c6c9b) | chosen |

A span's index is a shortcut and never the only copy. A killed worker leaves none, and a lost one is not repaired: the reader takes the
same bytes from the cells' heads. [Who knows which spans have an index](cuts-and-indexes.md#who-knows-which-spans-have-an-index) changed once more.

The digest no longer touches every cell before the runs are deleted. So a merged cell that the store loses at once is found only by the
last pass, and costs its batch's sort. Damage beyond a cell's head always did.

## The number of shards

The planner now weighs what a shard divides (indexes and cuts, at the link's speed) against what it repeats (a read of every source, and
a start), for each pass. That gives about 250 shards here and about 50 at 10 TB.

## Each lever alone

Measured: 1 GB on 400 real workers, three passes, one run each on a busy machine. The steps follow one another, so each row is one lever.

| | fb35f82 | 84c6c9b |
| --- | --- | --- |
| a digest's time, median and worst (span indexes) | 2.0 and 9.6 s | 0.3 and 0.8 s |
| a shard of the last cuts, median (more shards) | 14.1 s | 2.5 s |
| the whole job | 151 s | 132 s |

On 2,000 workers and a quiet machine, the time from the last digest to the first file's merger was then 5 s.

## What is left

- A late group is merged in spans of one cell, which have no index. So the digests that everything waits for are the slowest ones: up
  to 8 s in the simulator. Reading 9/8 of a usual index in place of twice it (945ec8e) takes a third off that, by calculation.
- Every shard reads every digest whole, which is 2 s of its 5 here.
- A wrong guess: more shards were expected to be free on 16 buckets. They are 90,000 reads of this job's 780,000.
- Another: with the digest's read of each cell gone, a merged cell's fee in the planner was cut from 1.2 reads to 0.7. The smaller cells cost 1 TB on
  one bucket 2 s and 7% more money (64.0 to 67.1 s against 62.8 to 64.0; simulated, 4 seeds). On 16 buckets they gained 10 TB of clicks 2 s. So the
  reads went back to 1.2, and the fee for the PUT came down by what keeps that gain.
- A slip: 84c6c9b read each digest whole, which dropped the refusal of keys too long for a worker's memory. Its test failed, and on local files, where nothing
  enforces memory, the job now sorted. So the test was changed to expect that (efca247). On the stand-in the same job ran 16 workers out of memory. The guard and the test are back.
