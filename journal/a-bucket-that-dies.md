# A bucket that dies between the merges

All figures are simulated: 10 TB of random records on 2,000 workers, with 1% killed and 1% slow, and `--dead-buckets 1 --dead-after 140s`. That is the worst moment, since all runs and all merged cells are stored.

## The problem

The job took 296 to 321 s, against 223. The lost work is a sixteenth of two passes, or 8 s of all slots. To that come 3 s to give the bucket up, and one trip of a split and of a cell over a link: about 22 s in all (reasoned).

## Where the seconds went

Seed 1. The middle column is the commit "Experiment: tell workers of queues, and repair merged cells in spans", and the last is "Settle the race of tries".

| | 6d13babc | spans, order and audits | and no rehearsal, and moved checks |
| --- | --- | --- | --- |
| the audits have reported, at | 150 s | 150 | 152 |
| the last run is made again, at | 184 | 179 | 175 |
| the last merged cell, at | 199 | 197 | 192 |
| the last pass takes | 94 | 95 | 75 |
| the job | 296 s, $8.55 | 294 s, $7.86 | **272 s, $7.68** |
| reads | 4.1 million | 2.8 | 2.9 |

- **The last pass lost 20 s,** which nobody had looked for. A worker has the store copy its parts into an upload in one scratch bucket. Where that was the dead one it read every part back, ran at half speed and was replaced. It now moves to another bucket.
- **Each lost merged cell had a worker to itself,** which opened 300 runs for 2 s of data. Cells took the buckets in turn, so no two lost ones were neighbours. Now four in a row share a bucket, and a repair can be a span.
- **Repairs of the second pass took slots from those of the first,** which they needed. The earlier pass now goes first.
- **An audit left out a group that was still being merged.** Its losses were found 20 s later. An audit now reads the cells that are stored, and is repeated once if workers were storing more.
- **A lost run was made twice,** so that a misread one could not replace a sound one. A split with accepted facts and no spills is compared with those, and so is now read once.

The three changes of the middle column were measured only together, and so were the other two. I expected 20 s of the spans. They saved $0.70 and 2 s: the repairs end with their slowest worker, as any pass does.
Repairs of merged cells therefore get backups now.

With those, and with streamed files, seeds 1 to 3 take 267, 264 and 260 s, against 220 s when calm. That was before workers were fitted to their processors.
**The worst is 1.21 times the calm job, so the target of 1.15 is missed.**

## What is left

Reasoned, not built.

- The 2,470 lost splits take two waves on 2,000 slots, of 7 s each. Spans of two would take one of 10 s, but neighbouring runs in one bucket would load a small job's buckets unevenly.
- The audits take 6 s. A driver that knows a bucket to be dead could compute its names.
- A death during the last pass has cells made again that have already been read. The board knows which steps need each other, and not which cells.

## The queue's bucket

The queue lay in the first scratch bucket, so without that no job made way for another. Writing every entry twice would double a calm job's rounds. Instead a driver makes its rounds in the second bucket too while the first fails, or takes over a second.

A job of 2 GB that arrives 30 s into one of 200 GB, on a quota of 40, takes 8.8 s. With the first bucket dead it took 126 s at 33f789ab, and now takes 15. `skysort jobs` still reads only the first bucket.
