# Small jobs, and the ends of passes

Figures are simulated under the main job's conditions, with 16 scratch buckets, unless marked.

## The problem

At d13c53d, 10 GB, 100 GB and 1 TB took 10.6, 18.0 and 43.5 s at worst. The first guess was the driver's round trips. The log of 10 GB says otherwise:

| seconds | step |
| --- | --- |
| 0.11 | the input, OUTPUT and the function are looked at, side by side |
| 0.19 | the sample |
| 0.10 | the job's record; the lease is not waited for |
| 2.27 | the sort |
| 0.11 | the stage |
| 0.55 | the cuts |
| 1.9 | nine in ten mergers |
| **1.7** | **the last merger** |
| 0.6 | the tally, the outcome and the manifest |

Each round trip there guards a promise, and none is over 0.2 s. Taking the faults apart found the seconds. These are means of 10, 4 and 2 seeds:

| faults | 10 GB | 100 GB | 1 TB |
| --- | --- | --- | --- |
| none | 7.4 | 13.2 | 35.7 |
| 1% killed | 6.9 | 13.4 | 36.7 |
| both | 8.1 | 16.9 | 42.3 |

So kills are nearly free, since a reply tells of them at once, and slow workers cost a fifth of the job. 10 GB was also slower without faults than with kills, because a
kill turns on backups, and those hid another fault: [one bucket had too many runs](#each-lever).

## Finding slow workers

| option | verdict |
| --- | --- |
| read more records at once | [Tried before](slow-workers.md): no gain. The records are not there yet, and more of them cost writes. |
| a worker that is behind gives up, and its reply says so | No new object. But with a wrong estimate every worker gives up. Reasoned, not built. |
| a flag has the driver read that record, and judge it by its peers | Early on no peer has a record, so some would have to write early ones. Reasoned, not built. |
| **a flag, which counts while few workers raise one** (059d083) | Chosen. That few raise it is the comparison with peers. A wrong estimate costs one write a worker. |

On real processes the first trial was too short. With 300 workers of 512 KiB/s and 2% slow, 331 raised flags where about 30 were slow, since a merge shows no
progress while it [waits for its slowest stream](slow-streams.md). The driver rightly ignored all but 14. A trial now outlasts that wait, and 11 did. That job is
no faster: 62.7 and 50.9 s against 62.2 and 48.7 at d13c53d (measured, two seeds, on a machine with three times more work than cores). Its driver reads 300 records in
time anyway. The gain needs a fleet that outruns the driver's link, and has been seen only in the simulator.

## Each lever

| lever | how it showed | gain |
| --- | --- | --- |
| flags (059d083) | above | 10 GB: 8.0 to 6.3 s; 100 GB: 16.9 to 13.5; 1 TB: 42.3 to 37.4; the last two with the next three rows |
| cells take the buckets in turn (5fdbb5e) | A calm job had 17% of its reads refused. A hash spreads 176 runs unevenly, and every merger reads them all. | 10 GB: 7.5 to 6.2 s |
| the tally lists while it gathers receipts (d5c1002) | | 10 TB: 0.3 to 0.8 s |
| spans allow for a new size's scale-up (0cf4bca) | 680 spans of one cell at the end of 10 TB of clicks | none alone: see the next row |
| a new size starts no faster than it scales up (a551deb), and each pass has its planned speed (ec6a1bf) | Refused invocations queued on the laptop's link, so workers began 3 s late. 323 seemed overdue, and the search for their cells held up a repair for 2 s. | one seed of clicks: 178.0 to 174.5 s; with zstd, 139.0 to 135.0 |
| parts are inspected in any order (28a448c) | A tally of 19,000 parts took 1.35 s. In order, its window held one killed worker's parts at a time. | 10 TB: about 0.5 s |
| the cuts between passes get backups on a busy store (623fd24) | Refused writes forbade them, and one slow shard cost 6 s. | one seed of `--prefer cost` on one bucket: 346 to 341 s |
| no slots are kept for late groups where the store paces the starts (0164fa4) | It undoes 752e415 on one bucket. | 10 TB there: 290 to 262 s |
| spans allow for the queue on the laptop's link | The last mergers to start ended 2 s after the horizon. | 1 TB: 36.5 to 35.8 s, over 3 seeds |
| a group is expected to wait for a repair only if its sorters' spans are short | The first spans of the middle pass ended 5 s after the rest. | with the row above, 10 TB: 226.0 to 221.4 s |
| a small job takes four buckets (9315e9d) | 53 listings | 100 MB: $0.00086 to $0.00068 (measured) |

## What did not help

These were tried by switches that were not committed.

| change | result |
| --- | --- |
| a shorter wait before an overdue worker is copied | 100 GB: 13.5 to 14.2 s |
| no backups in the first pass, now that there are flags | 10 GB: 6.2 to 7.0 s, for a tenth less money |
| a forecast with shorter repairs in every pass | 1 GB lost its backups, and took 5.0 s for 3.8. So only long spans get the shorter ones, and 100 GB is now forecast 30% too high. |
| more workers for 100 MB | 1.4 to 1.6 s |
| sorters of 1,280 MiB on one bucket | 10 TB: $7.48 to $6.80, but 263 to 267 s |

## What is left

These are the worst of 10 seeds at fc67bc2.

| job | aim | reached | median |
| --- | --- | --- | --- |
| 10 GB, 100 GB, 1 TB | 7.5, 15, 38 s | 6.4, 13.7, 36.9 s | 6.2, 12.9, 36.1 s |
| 10 TB: random, and clicks with zstd | 222, 135 s | 223.1, 134.9 s | 222.0, 132.1 s |
| 10 TB of clicks | 172 s | 174.5 s | 173.6 s |
| one bucket: clicks, random | 215, 260 s; $7 | 219.6, 262.2 s; $4.59, $7.45 | 216.3, 260.1 s |
| `--shared-limits` | 340 s | 343.3 s | 339.8 s |

- **A slow tally** costs 10 TB up to 4.6 s. It has no backup, because a tallying worker does not remove a record that it writes after the clean-up, and the loser of
  a race would be just such a worker. A backup alone would not bring clicks to their aim, which the median misses too.
- **The sweep** has 17 late jobs of 500, where fb35f82 had 12 with idle time-outs from 4 s rather than 3. The worst, seed 230, is 1.2 TB of clicks on links of 18 MiB/s.
  It takes 2,046 s where fb35f82 takes 1,209. It now has two passes rather than three, with 786 streams for each merger and an idle time-out of 3 s. That is not mended.
- **The last pass of clicks** waits 2.5 s for workers of a new size. Warming them beforehand would gain about half of that, and keeping the old size costs $0.57. Reasoned, not built.
- **10 GB costs $0.065**, and $0.029 on one bucket. A plan for $0.037 took 7.5 s where this one takes 6.4.
- **100 MB on the stand-in** is still slower than at 11ae44f. Over five alternating runs on a busy machine, the manifest came after 1.7 s against 1.4, and the command ended after 2.2 s against
  1.6 (measured). Each of its three steps now ends with a worker's last record, and the clean-up is seven requests in a row. Local files are no slower: 1.5 GB took 1.1 to 1.5 s against 1.4 to 1.6.
