# Measuring the new driver against 11ae44f

## The problem

The planner, the scheduler and the request policy were all rewritten, and tuned in the simulator for 10 TB. The benchmarks on 32 real
workers had to stay within 3% of 11ae44f. They have slow links that the planner is not told of, so they try other corners.

## What was measured

10 GB with 1% killed and 1% slow, on a quiet machine, in seconds. Runs in one column have the same seeds. Faults are drawn by an
invocation's number, so the same seed still strikes the two builds in different places.

| | seeds 701 to 703 | seeds 811 to 813 |
| --- | --- | --- |
| three passes, 11ae44f | 98.7, 98.5, 101.2 | 95.5, 98.5, 99.2 |
| the same, new | 0031823: 99.3, 98.3 | f865522: 100.7, 100.4, 102.8 |
| clicks, 11ae44f | 91.7, 83.9, 83.6 | 81.7, 83.1, 84.5 |
| the same, new | 0031823: 76.0, 76.8 | f865522: 76.8, 78.2, 78.6 |
| two passes, 11ae44f | 74.9, 77.6, 83.4 | 69.7 (no faults), 80.3, 83.1 |
| the same, new | 0031823: 85.8, 88.7 | f865522: 72.1 (no faults), 77.2, 78.0 |
| local files, 11ae44f, nine runs | 3.5 to 3.8 | 3.1 to 3.9 |
| the same, new | b1257d2: 3.5 to 3.7 | f865522: 3.3 to 3.7 |
| 100 MB, unlimited links, 11ae44f | | 1.2, 1.5, 1.2 |
| the same, new | | f865522: 1.5, 1.7, 1.9 |

The runs at 0031823 came after those of 11ae44f, and not alternately. The 100 MB job's loss was not looked into.

## Three causes

**A speed of infinity** (fixed in 4737a45). A merger of 256 sources downloads 20 MB while it opens them. Its first record showed those
bytes and no working time, so its peers' median speed became enormous. Healthy workers looked overdue, and the merge took 135 invocations
for 32 spans. It did not show at 2 or 3 GB, nor in the simulator, which gave 69.6 s: its workers' records did not yet
count downloads.

**Cells that were sized for a fast link** (fixed in a580784). Once cost weighed more, the last pass had 448 cells and not 1,536. Nothing
overlaps the first cell's download, which at 10 MiB/s took 2.1 s. Here the simulator agreed with the real run, at 101.2 s against 100.7. It gives
98.0 s after the fix.

**A margin that falls on the last few workers** (not fixed). The scheduler allows 0.5% of a pass for faults. When all spans start at
once, the running ones take none of it, and the last four got 15, 14, 15 and 12 cells where 14 each was right. Leaving out the
running spans' share took the simulated job from 98.0 to 96.1 s. But 10 TB went from 265, 264, 266, 266 and 266 s to 315, 268, 267, 269 and 272, so
the change was not committed. The 315 was a separate fault, in how long a slow copy was tolerated.

## After the first two fixes

1f058d3, with seeds 811 to 813 on the same kind of machine, an hour after the runs of 11ae44f above:

| | seconds | against 11ae44f |
| --- | --- | --- |
| three passes | 98.0, 97.8, 98.8 | +2.5%, −0.7%, −0.5% |
| clicks | 74.3, 75.6, 76.1 | 0.831, 0.846 and 0.851 of the floor of three plain passes |
| two passes, without faults and with | 70.7, 78.8 | +1.5%, −5.2% |
| local files | 3.2, 3.3, 3.4 | within its range |
| 100 MB | 2.3, 1.7 | still slower |

## Later, against fb35f82

Measured alternately on a quiet machine, with a new seed for each run. 11ae44f was not run again.

| seconds | fb35f82 | 5be6ca2 | 11ae44f, from above |
| --- | --- | --- | --- |
| local files | 3.4, 3.5, 3.7 | 3.3, 3.9, 3.6 | 3.1 to 3.9 |
| 100 MB | 1.7, 1.9, 1.6 | 1.9, 1.8, 1.9 | 1.2 to 1.5 |

So 100 MB is still slower than at 11ae44f. Four workers were measured
in the same runs, at 0.96 of fb35f82's seconds for clicks and 0.98 for random keys. Their goals were 0.95 and 0.94, which they met once they had
[one batch each](idle-links.md).

## Open

A hot key took 99 to 117 s on a loaded machine, and 98.0 s on a quiet one. In the one slow run that was traced, the late workers had neighbouring
ranges, probably those of that key, where they read one source at a time. Each has a socket buffer of 16 KiB at 128 MiB of memory, which makes one
connection's rate depend on how soon both ends are scheduled. That is a guess at the cause.
