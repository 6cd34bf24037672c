# Why a merge on a slow link starts to upload so late

## The problem

A span of 2.5 MB needs 19 s of a 128 KiB/s link each way, and the two should overlap. Real mergers took 31 to 36 s. The request log of one
showed its first upload at 16 s, when most of its download was over. After that the upload was the limit.

A merge goes no faster than its slowest stream, but a link is shared evenly among all of them. Whatever the others take meanwhile is
time by which the first upload is late, and that time is never made up.

## What was tried

All figures are measured on real processes, once each, on a busy machine. *Overhead* is a span's time beyond that of its bytes on the link.

**Opening the streams together** (84c6c9b). A worker's window of reads began at 16 and grew with each answer, and an answer waited its
turn behind the streams that were open. The last stream opened after 7 s. Opened together, it is 2.5 s. With 400 workers, the overhead of long spans
went from 12.8 to 11.7 s at the median, and from 16.2 to 13.9 s at the 90th percentile. That was far less than expected.

The second guess was Zipf keys: a common key is taken from one source after another, while the rest fill their buffers. c4dcaf9 has switches for
three cures. This is 50 MB on 20 workers, with 60 sources:

| | overhead: median | 90th percentile | worst | reads |
| --- | --- | --- | --- | --- |
| as it was: sockets of 16 KiB, blocks of 3.6 kB | 12.8 s | 16.2 | 18.2 | 2,556 |
| sockets of 4 KiB | 12.7 | 14.9 | 16.5 | 2,604 |
| **sockets of 2 KiB** (a025536) | 12.3 | 13.5 | 15.5 | 2,531 |
| blocks of 2.3 kB | 11.5 | 16.9 | 18.2 | 2,969 |
| those blocks, and sockets of 2 KiB | 11.3 | 12.7 | 13.5 | 2,876 |
| those blocks, and *legs*: a source that is idle for a cell is closed, and opened again when it is due | 12.2 | 15.0 | 16.6 | 3,546 |
| the same, if it is idle for two cells | 12.1 | 14.8 | 16.3 | 3,184 |
| all three | 11.3 | 12.4 | 12.8 | 3,107 |

Small sockets take most of the tail, and cost nothing. Legs add little to them, for more reads and a second way to wait. Smaller blocks gain a
second in the merge and lose two in its cuts, whose index grows. So only the sockets were kept.

The median hardly moved, so that guess was wrong too. The rest is the link's own fairness. Each stream gets 4 KiB in its turn, a round of 60
takes 1.9 s, and the first cell needs three or four rounds of its unluckiest source. That is about 14 KiB a stream beyond its first block,
and at most 45% of a short span. Only fewer streams help, so the planner (f9b2425) and the simulator (a0f6868) now count it.

Under the new model the planner takes 3 runs a worker on 16 buckets, and four passes on one. Forced plans (64d9d4a) agree, simulated on 2 seeds:

| runs for each worker | spare slots | seconds |
| --- | --- | --- |
| **3** | **1%** | 143.7, 142.2 |
| 4 | 1% | 148.6, 153.1 |
| 3 | 3% | 152.6, 148.2 |

Telling the scheduler of the lag too, when it cuts spans and steals (b994bb1), gave 146.6 s against 145.3 (simulated, 3 seeds), and as many
short spans as before on 600 real workers. It was not kept then. [Once idle slots stopped stealing from new spans](late-groups-and-repairs.md), it was part of a gain of 9 s.

At 75 MiB/s the same lag is 30 ms. This matters for the benchmark and for a very slow link, and not for the main job.
