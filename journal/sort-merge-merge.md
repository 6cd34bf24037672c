# Sort, merge, merge

## The problem

10 TB does not fit in 2,000 × 2 GB, so the number of runs is set by memory and not by the number of workers. One
exchange then needs (data ÷ memory)² reads, about 30 million. A new bucket is one partition, with 5,500 reads a second,
and does not grow within a job's lifetime. **The real bottleneck is the count of requests**, not bytes or CPU. Once
requests are near a million, it is each worker's link, 64 s a pass, and after that the tail of each pass.

## Options

These figures are arithmetic for 10 TB on a cold bucket without faults, not measurements.

| design | requests | time |
| --- | --- | --- |
| an object for each pair of mapper and reducer | 60 M | 3.9 h |
| one object a mapper, ranged reads, one exchange | 30 M | 93 min |
| the same with runs and windows of twice the memory | 19 M | 59 min |
| one exchange with 2,000 runs of 5 GB, which needs a disk that functions lack | 4 M | 12 min |
| partition twice by a sample taken up front, sort last | 2.8 M | over 500 s |
| **sort, then two streaming merges** | 1 M | 262 s |

Partitioning first also depends on a sample of unsorted input, which bounds nothing: a range that comes out larger than
memory needs a second mechanism. Samples of sorted runs bound every range.

## Why this one

It is the only design whose requests fit under the time that the links need anyway. The price is a third pass, 64 s. The
planner drops that pass when one exchange is cheap enough, and adds more when it is not; `docs/internals/simulation.md` plots the
crossing. `baseline.md` has the first measured times.

## What we got wrong

We expected the opening of streams to be the first thing to fix in real runs. At 32 workers it did not show at all. The
largest loss, about 6 s of 78, came from our own cure for stragglers: see `stopping-a-worker.md`.
