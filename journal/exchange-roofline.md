# The exchange's roofline

One pass over W links of B bytes a second takes T = size ÷ (W × B). All input is read before any output is written, so no design beats 2T. Three
passes take T × (2 + 1 ÷ r), where r is the intermediates' ratio. This page says where the rest goes. [The simulator's page](../docs/internals/simulation.md) and
[the page on scale](../docs/internals/scale.md) have the current figures.

## 10 TB on 2,000 links of 75 MiB/s

T is 63.6 s. Simulated, one seed, at a0f6868, with 16 scratch buckets and faults on.

| | clicks | random |
| --- | --- | --- |
| the links: 2T + T ÷ r | 144 s | 191 s |
| the median sorter ends (start-up, scale-up, and the last run's upload are 7 to 10 s of it) | 70.5 | 73.3 |
| the median span of the middle pass ends | 92.7 | 142.4 |
| its last fault is made good, and its digests are stored | 98.0 | 149.4 |
| the last cuts are placed | 99.4 | 150.9 |
| the median span of the last pass ends | 168.2 | 220.6 |
| its last span ends | 172.0 | 223.9 |
| the parts are tallied, and the manifest is stored | 175.0 | 227.7 |

No single item is over 7 s. The largest are the two passes' last repairs, Lambda's scale-up, and the commit's two listings.

## 5 GB on 2,000 links of 128 KiB/s

T is 19 s, and three passes need 57. Measured once on a quiet machine, with 16 buckets: 143 s.

| seconds | spent on |
| --- | --- |
| 57 | the links |
| 9 | scale-up, and the last run's upload |
| 16 | the middle pass's late start: half the groups wait for a sorter's repair, and then 5 s for their cuts |
| 18 | its [wait for the slowest stream](slow-streams.md) and first cell, on a machine that was 80 to 96% busy |
| 13 | its short second spans and last repairs |
| 5 | digests and the last cuts |
| 13 | the last pass's wait for the slowest stream and first cell |
| 12 | its last repairs, and the commit |

Here a request is not small beside a worker's data: a merger reads 27 to 39 kB from each source. Dollars go the same way. Half of them are writes, and half of the
writes are workers' records.

## Levers that were not built

| lever | gain | why not |
| --- | --- | --- |
| four functions, each with its own scale-up | 2 to 4 s | It multiplies what `deploy` makes. |
| one invocation for the tally and the manifest | 1.5 s | A worker would create the outcome, which only drivers do now. |

These gains are reasoned. [Uploading a cell while it is merged, and freeing a run's pages as they upload](idle-links.md), were tried.
