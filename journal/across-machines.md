# Across machines

## The first runs, of 11ae44f

All are measured, once at each size, with `benches/across_machines.py`: one core and two workers of 1 GiB on each machine,
a 30% key, 3 passes, 1% of invocations killed and 1% slow. Every result passed `verify --input`.

| machines | input | `--link` | seconds | simulated | links' floor | reads; simulated | machines' median CPU, one reading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 12 GB | 10 MiB/s | 279 | 155 | 143 | 14,000; 9,600 | |
| 100 | 100 GB | 10 MiB/s | 345 | 161 | 143 | 222,000; 117,000 | 89% |
| 300 | 120 GB | 5 MiB/s | 396 | 147 | 114 | 585,000; 262,000 | 34% |
| 1,000 | 200 GB | 3 MiB/s | 304 | 170 | 95 | 878,000; 560,000 | 61%; the first store 98% |

The machines differ twofold in speed, and their traffic goes through tunnels that use their core, with an MTU of 60,000.
On 12 machines, a job of 3 GB also came through three power cuts (the first store's among them), a 30 s partition and a
slow disk.

They took about twice the simulated time, or more, for three reasons:

- At 10 MiB/s the machines' one core was the limit.
- At 300 it was not. Streams that had been opened ahead and left unread stood still for 13 to 28 s when their turn came.
  Loopback had hidden that; see [stalled streams](stand-in-stalled-streams.md).
- At 1,000, the store that held the fleet's one listing index was full; see [several indexes](stand-in-several-indexes.md).

## Sixteen machines and small files

3 GB in files of 6 MB, at 3 MiB/s, otherwise as above. The links need 89.4 s for the sort and 59.6 s for `verify`. The goal was 1.25
times that for both. Each row is one measured run, and was verified.

| commit | sort | over its floor | `verify` | over its floor |
| --- | --- | --- | --- | --- |
| a760d92 | 126.9 s | 1.42 | 62.4 s | 1.04 |
| 5b0ffe6 | 101.0 s (simulated: 104.9) | 1.13 | 61.6 s | 1.03 |

The first run showed that the stalled streams were gone, and brought a new fault: in the middle pass, sips from the waiting streams
took the link from the one that the merge needed. See [idle streams](idle-streams.md). After the second, the one machine that we
looked at had counted no `TCPRcvQDrop`; in a later run, 99 machines counted 22 between them.

## The ladder again

[The manual](../docs/scale.md#across-machines) has the figures. The goals were 1.25 times the simulated seconds at every size, and at
1 TB a throughput for each machine of 75% of that on 16. The first was met on 16, 100 and 300 machines (1.00, 1.08 and 1.05), where
throughput for each machine fell to 90%. **Both were missed on 1,000.**

We chose 4 MiB/s because a core was full at 10, and 1 TB at 3 would have held 1,000 machines for too long. The input was made with
links of 12 MiB/s and no faults, and the fleet restarted for the sort. The three smaller fleets ran side by side on separate machines.

**The simulator found the first fault before any machine did.** At these slow links, mergers inside the hot key looked slow and
were replaced, and so were their copies. The model's reports counted no downloads, so sips looked like idleness. And in the product
too, the link first fills the sockets of sources that are not being read, which the worker cannot see. Simulated, one seed:

| seconds; invocations repeated | 100 GB | 300 GB | 1 TB |
| --- | --- | --- | --- |
| at 2d4dffc | 421; 356 | 461; 1,829 | 608; 4,223 |
| the model counts downloads | 412; 51 | 437; 347 | 551; 1,006 |
| and the scheduler allows for the sockets | 412; 44 | 437; 217 | 546; 823 |

With both as a patch on 2d4dffc, 100 machines took 409 s. The run in the manual, a few commits later, took 441 s. We do not know
whether the code or the machines made the difference. In the first of the two, `gen` took 203 s for a floor of 119: a slow worker had
made its whole span in memory, so it looked finished.

### 1 TB on 1,000 machines

One run, at 429349f. Five simulated seeds take 500 to 527 s, with 1.2 million reads. Making the input took 79 s. The rest is from the
driver's log and progress lines, because the members' logs were not gathered.

| seconds | what happened |
| --- | --- |
| to 160 | The first pass reached 97%, at 6.7 GB/s of the links' 8.4. The median machine was 87% busy, against 50% on 300. |
| to 337 | The middle pass reached 92%. For part of the time the store's 5,500 reads a second were the limit. |
| to 478 | Its last 8%, on ever fewer workers. About 130 overdue workers were copied, and one upload had failed for 80 s. |
| to 505 | The cuts of the last pass. |
| from about 570 | One machine stopped answering, and about 90 s later another. |
| 705 | The last pass was at 99%. |
| 825 | Still at 99%. We stopped it, since the machines' time had run out. Nothing was committed or verified. |

Workers gave up on 190 objects. Of those, 169 hash to the two dead machines and 21 to nine others. A fleet keeps one copy of each
object, and a result file's name fixes its store, so no retry could have finished the job. Why the two stopped is not known. The first
did not answer a command either, so we could not see whether the stand-in had brought it down.

Without that loss the job would still have missed: it was already at 1.34 times the simulated seconds when the last pass reached 95%.
Our reading is that the machines were the limit. On one of them, sampled for 4 s, the two workers used 8% of the core, the stand-in 21%,
the tunnels 18%, and the host withheld 19%. It held 4,150 connections. With every merger reading
from hundreds of stores, a few overloaded ones hold up most mergers. Three of the eight indexes were at 100% in the one reading that we
took, but so were plain stores, so this run does not show whether the indexes are a limit.

What to try next: links of 2 to 3 MiB/s or two cores a machine, and a second copy of each object, so that a run of this length survives
the loss of a machine.

## Losing stores on sixteen machines

[The manual](../docs/scale.md#members-that-fail) has the figures, of one run each with new data. The driver's machine had three cores. Members ran with
`--memory 256MiB --concurrency 32 --link 640KiB --kill 1% --slow 1%`, and the job was `python3 -m tests.promises.fleet run --megabytes 1000 --tries 1` with
`--workers 32 --passes 3 --worker-link 640KiB --file-size 10MB`. The links were slow so that a fault could be placed within a pass.

**The stand-in did its part.** In the job that lost three neighbouring stores, at about 25, 93 and 232 s, the surviving members logged 13 failed requests outside
the scratch buckets, in two bursts of at most 5 s. An object's two copies lie on neighbours, so the input survived only because it was copied again in between.

**That job still took 2.3 times the calm one,** and half of it came after the last loss:

| seconds | what happened |
| --- | --- |
| 232 to 255 | The last pass found merged cells gone, and their repairs found runs gone: those of all three stores, since nothing had missed them before. |
| 255 to 315 | About 100 splits were sorted again. |
| 330 to 390 | A few workers went through digests, cuts and merged cells in turn. Each step took 3 s to give a name up, and found only the next layer's losses. |
| 390 to 460 | The rest of the last pass, on the 13 machines that were left. |

The third row is why [a repair now looks for all losses at once](homes.md). That change has not run on these machines.

The job with all the faults was meant to lose a store in each pass too. Its records compressed, so the merge was over early, and two of the three losses fell in the last pass.
It is not comparable with the calm job.

The earlier jobs with one copy, at 5b0ffe6, had links of 1 MiB/s that need 89 s:

| faults, one after another | outcome |
| --- | --- |
| a disk held to 20 operations a second for 45 s; three machines cut off for 30 s; the one with the listing index cut off for 20 s | committed in 184 s |
| the driver killed; four power cuts of 10 s that lose unsynced writes, one of them on the machine with the index | committed by the second command, in 145 s |

## With a cloud driver, two copies and TLS

Since those runs the product has gained a cloud driver, events, several functions, checks by UploadPartCopy, receipts, and divided listings and tallies.

### The questions

One machine of 32 cores, with members as processes, leaves these open. They were written before any other machine was used.

| question | why one machine cannot answer it | the fewest machines |
| --- | --- | --- |
| A1. Over a network and TLS, with the main job's links and cells, is a job within 1.25 times the simulator? What does losing a machine at the peak cost? | Loopback hid the stalled streams. A killed process also closes its connections, and a lost machine does not. | 16 of 4 cores, for 8 workers of 75 MiB/s |
| A2. Does that hold with several groups of stores, and with a hundred sources on different machines? How much processor time would C need? | The same, and its members would share their cores. | 100 of 1 core for each of two jobs: a calm one, and one that loses machines |
| B. Can one cloud driver keep 10,000 live workers busy, through a handover? | They need about 200 GB of memory, and with their store about 150 cores. | 32 of 8 cores |
| C. Does 1 TB commit and verify with two copies, a 30% key, killed and slow workers, and machines that are lost on the way? | It needs 7 TB of disk, and the last try failed for reasons that only its size brought out. | 1,000 of 1 core, once, and only if A2 passes |

C was worked out beforehand, from A2. It takes 701 s when simulated, and perhaps 1,000 with its losses. A machine needs 6.1 GB of its 24 GB of disk, about 1.5 GB of its 4 GB of memory,
and half to two thirds of its core. Starting the machines, `gen`, the sort and `verify` take about 2,200 s, or 610 core-hours.

No more than 500 machines could be had, so **C as written stays open**. What is left of it is C2: does the same job, on 2,000 workers, commit and verify on 500 machines of one core?
Each has four workers with links of 1.67 MiB/s, 12 GB on its disk and 3 GB in memory. That takes about 2,300 s, or 320 core-hours.
