# Across machines

[The last two sections](#with-a-cloud-driver-two-copies-and-tls) have the runs of 0.7.0.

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

Each machine had one core, two workers with links of 4 MiB/s, and 1 GB of the input. The fleets kept one copy.

| at commit 5f98262 | 16 machines | 100 | 300 |
| --- | --- | --- | --- |
| input | 16 GB | 100 GB | 300 GB |
| seconds to the manifest | **398** | **441** | **445** |
| seconds, simulated (median of 5 seeds) | 398 | 408 | 425 |
| MB a second for each machine | 2.51 | 2.27 | 2.25 |
| reads; simulated | 16,500; 14,200 | 120,000; 99,700 | 336,000; 297,000 |
| 503s; simulated | 2; 3 | 114; 8,000 | 26,200; 21,500 |
| bytes read, over passes × input | 1.01 | 1.02 | 1.02 |
| peak storage, over input | 3.0 | 3.0 | 3.0 |
| driver's peak memory | 41 MB | 70 MB | 122 MB |
| CPU: the median machine; the busiest | 48%; 60% | 48%; 86% | 50%; 77% |
| seconds of `verify --input`, which passed; its links need 238 | 240 | 291 | 305 |

The goals were 1.25 times the simulated seconds at every size, and at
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

With both as a patch on 2d4dffc, 100 machines took 409 s. The run in the table, a few commits later, took 441 s. We do not know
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

| faults | commit | seconds | dollars |
| --- | --- | --- | --- |
| none, beyond killed and slow workers | f5402c9 | 201 | 0.043 |
| the leading store cut off for 45 s in the first merge | 0f20b47 | 232 | 0.057 |
| it is destroyed then, and an empty machine takes its place a minute later | 0f20b47 | 247 | 0.063 |
| a store destroyed for good in each pass, the leading one first | 0f20b47 | 460 | 0.112 |
| compressible records: three stores destroyed, one emptied, and one cut off for 30 s | f5402c9 | 238 | 0.055 |

These are of one run each, with new data and two copies, and the checker passed each. The driver's machine had three cores. Members ran with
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

### First, on one machine

The checker's jobs on a fleet had all been driven from the laptop. With the cloud driver, six of its scenarios ran once each, and all passed. One is new: over TLS, the member with the driver on duty is killed twice.
After the fixes below, nine ran once each and passed; seven of those had not run before. Nine of the 22 were not run with the cloud driver.

Three kinds of the stand-in's own traffic were cut before any machine was used (c1b26545). These are reasoned, and their gain was not measured:

| traffic | before | after |
| --- | --- | --- |
| a part that the store checks by copying | crossed the network three times | once |
| a bucket's settings, which each member renews twice a minute | asked of every group | of one |
| probes of idle connections | every 10 s | every 25 s |

### Every run

All are measured, once each, with a 30% key, 1% killed, 1% slow, two copies and `--log`. A1 and A2 ran 4d13f5b1 with c1b26545 as a patch, B ran 605803e4, and C2 ran d33daf99 with 94909fef and b2b2e224.

| run | machines | job | lost on purpose | outcome | simulated |
| --- | --- | --- | --- | --- | --- |
| A1 | 16 | 40 GB on 8 workers | | 242 s, verified | 200 s |
| A1 | 16 | the same | the driver's machine at 120 s | 315 s, verified | |
| A2 | 100 | 100 GB on 200 | | 707 s, verified | 642 s |
| A2 | 100 | the same | a leader at 310 s, another store at 550 s | 968 s with a handover at 840 s, verified | |
| B | 32 | 60 GB on 10,000 | | **failed**, and stopped at 185 s | failed too |
| the machines' load | 6 × 16 | 2.4 GB on 32 | | five committed, and one was stopped; none was verified | |
| C2 | 500 | 1 TB on 2,000 | a store at 170 s | **stalled** at 325 s, and stopped at 501 s | 1,052 s |
| C2, resumed | 499 | the rest of it | a store at 600 s | 1,388 s **with help**, verified | |

**The goal of 1.25 times the simulator is met on 16 machines (1.21) and on 100 (1.10).**

### A1: cells of real size

The first two passes took 141 s, against 136 simulated. The last took 99 s, against 66. A part's PUT took 4.3 s in the median, where its link needs 1.3 s: the stand-in syncs the bytes, and only then has a second store fetch and sync them.

The product makes that worse. It sends an upload again after half a second without an answer, whatever its size, and so sent 4.5 GB twice. B's `gen` made 1,400 PUTs for 970 files, and one slow store did three times the others' work.
To wait as long as the upload itself took would bound the waste. That is reasoned, not built.

When the driver's machine was destroyed, another driver had the duty after 7.2 s. Making that store's runs and merged cells again, a sixteenth of all, took most of the 73 s that the job lost.

### A2: a lost store's neighbour

Two lost machines of 100 cost 261 s, far more than their share. Repairs of 15 MB had all their input after 12 s, and then their PUTs took 44 to 53 s. Every name of the lost store had moved to one neighbour,
whose core was full for 160 s. The scheduler copied the slow repairs, which added to that: 58 lost runs got about 160 repairs. A lost store's names now spread over its group (94909fef).
That changes the stand-in, and is no gain of the product. The job was not run again.

The machines were 62% busy, and 80% in the last pass, which left too little for C. The stand-in sizes its buffers by `--link`, and wakes each link every 2 ms. The same links can be set with `--link-per-gib` instead. Measured on fleets of 16, each on other machines:

| members, with workers' links of 2.5 MiB/s | the median machine in the first two passes | in the last |
| --- | --- | --- |
| `--link 10MiB`, as in A2 | 57% | 70% |
| `--link 75MiB` | 45% | 57% |
| and 10 ms in `/proc/PID/timerslack_ns` | 37% | 52% |
| and `chrt --batch` | 40% | 56% |
| all those, with links of 2 MiB/s | 32% | 42% |
| all those at 2.5 MiB/s, and `--plain-workers` | 28% | 38% |

C2 took the larger buffers, the slack and plain workers.

### B: 10,000 workers

Members ran with `--concurrency 10080 --memory 64MiB --link 128KiB --timeout 240s --scratch-buckets 64 --plain-workers`, and the sort with `--passes 4 --file-size 2MB`. All 10,000 workers ran from 6 s to 55 s, at 0.96 GB/s of their links' 1.31.
The driver had by 77 s used 31 s of processor time and 526 MB. Then two faults of the driver showed:

| fault | evidence | fix |
| --- | --- | --- |
| **A busy driver looked dead.** Its event loop shares a task with the renewal of the lease and the bulletin, and never gave way while it had a backlog. | For 6 s it stored 1,100 stages, and sent no request of the relay's. The standby took over. | The loop gives way every 20 ms, and leaves tokio's budget to the others (b2b2e224). |
| **A successor listed every step in every scratch bucket.** | 110,000 LISTs in 108 s, which was all of its shift. | It lists the job's folder once, if that spares a request for every ten cells (02e6c89f). |

Simulated, the job failed at 605803e4 with "3 cloud drivers in a row died or ran out of time". With both fixes, and the commits between, it ends after 678 s and 4,006 LISTs, and a successor invokes workers after 5 to 14 s. [It has since committed on real workers](#10000-workers-again).

My mistake was to start these machines before that simulation had ended. It would have shown the second fault, though not the first. An earlier one had found a third: a commit that was longer than a shift was begun again by each driver.
I also gave up the driver's machine before its log was fetched, so the figures above are what was read from it during the run.

### C2: 1 TB on 500 machines

Members ran with `--concurrency 3000 --link 75MiB --link-per-gib 4660338 --tls --plain-workers`, and the sort with `--passes 3 --workers 2000 --memory 384MiB --worker-link 1747627`. The two machines with the drivers had four cores. `gen` took 264 s.

| seconds of the first command | what happened |
| --- | --- |
| to 313 | The first pass reached 98%, as simulated. The median machine was 42% busy, and a group's leader 60%. |
| 325 | The first 160 mergers opened 243 sources each. A fifth of the driver's reads then hung for seconds, and its standby took over. |
| to 501 | Five drivers had the duty in all, and the job gained nearly nothing. A successor sent 12,700 LISTs, each of which asks all 16 leaders. Five of those were 90% busy, and three lost their leases. It was stopped. |

Why the first reads hung is not known. No machine was over 86% busy in those two half minutes. These machines delay the first packets between two of them, by seconds if many begin at once, which may be the cause.

**So the run as planned failed.** The whole fleet was then restarted under other conditions, and the same command resumed the job. The 174 voters of one core got no workers, and the buckets served 8,800 reads a second in all, a tenth of
their default (`--rate-left 10% --writes-per-second 35000`). The sort was given `--reads-per-second 400`.

| seconds of the second command | what happened |
| --- | --- |
| to 124 | It kept the first pass, made 22 lost runs again, and grew to 1,980 mergers. |
| to 458 | The rest of the middle pass, at about 3 GB/s. In single readings the median machine was 61 to 77% busy, and a few were full. |
| 600 | A machine was destroyed, at a fifth of the last pass. Audits and repairs took 150 s, while 1,400 workers went on. |
| 844 | The driver handed over, at its time limit. |
| 1,060 to 1,290 | At 99%, the uploads to two slow machines stalled again and again. Workers sent them twice, and the scheduler copied those workers, so both machines stayed full. The standby took over once. |
| 1,205 | **I paused those two stores for 40 s.** That cost a round of repairs, and whether it helped is not known. |
| 1,388 | The manifest was stored, with 77,220 parts. Its tally took 16 s, on 20 sheets. |

`verify --input` passed, in 456 s. Both sorts together cost $19.70, with 5.3 million reads, against $16.55 and 4.1 million simulated.

What to try next:

- Slow down for a store that is slow but refuses nothing. Second uploads and copied workers added to its load in A1, A2, B and C2. [That is done](an-overloaded-store.md).
- Give the stand-in's voters two cores or no workers from the start, and open its connections before the job.
- Run C2 unattended, and C on 1,000 machines.

## 10,000 workers again

The question, written before any machine was used, is B's: **can one cloud driver keep 10,000 live workers busy through a handover, and does the job commit and pass `verify --input`?**
The simulator cannot say, since its driver takes no processor time, and that hid one of B's two faults. One machine holds 4,000 workers at most.

The fewest machines are B's 32 of 8 cores, for about 20 minutes, or 85 core-hours a run. They start only once the same job has committed in the simulator, and the scripts have passed on one machine.
The question is of the driver, so the fleet keeps one copy of each object, in memory.

### The first run

At 952ff005, with B's options, the job committed in 471 s for $6.96, unattended, and `verify --input` passed. Two simulated seeds take 469 and 525 s.

It showed one more fault. Twice the driver stored no bulletin for 10.1 s, and the first time its standby took over. Both times it was starting a pass's workers. In a profile of the second, the event loop was idle, and the
runtime's threads were busy with invocations. Each is a task, and the bulletin's connection queued behind thousands of them. Now 16 start in one turn of the runtime.

### The second question

Does the bulletin now keep its beat while 10,000 workers are started? And does the job still commit with TLS everywhere? `--plain-workers` gave the driver a socket for each invocation, where Lambda gives it HTTP/2 and 1,024 descriptors.
That takes the same machines and job, once.

It committed in 524 s, through four handovers, and was verified. But the bulletin again stood for 10.6 s as the last pass began, so the diagnosis was at best half right.
In two shorter gaps the lease was renewed on time, and the bulletin waited for a page of `--log`, which was stored before it. The log is now stored beside it.

### The third question

Is the gap gone now? A test shows that a slow page holds up no bulletin, but only 10,000 starts can show whether anything else does. That takes the same machines and job, once.

It is: the longest gap was 2.7 s, although pages of the log were up to 8.6 s apart while the last pass began.

### All three runs

Each is measured once, on new data, with `--log`. **Each committed unattended, and passed `verify --input`.** They took 227 core-hours in all.

| | first | second | third |
| --- | --- | --- | --- |
| build | 952ff005 | 978776f3, before a rebase | 08e88bc1 |
| workers and drivers use | plain HTTP | TLS | TLS |
| seconds; dollars | 471; 6.96 | 524; 7.12 | 524; 7.27 |
| simulated | 525 and 469; 7.23 and 7.14 | | 517; 7.11, at a4e2101b |
| planned handovers; takeovers from a sound driver | 1; 1 | 4; 0 | 4; 0 |
| the longest gap between bulletins | 10.1 s | 10.6 s | 2.7 s |
| the most workers that a successor adopted | 8,722 | 9,988 | 10,226, some of which had ended |
| seconds with 9,000 workers or more; the mean number | 183; 5,560 | 182; 5,230 | 183; 5,300 |
| drivers' processor seconds; peak memory | 202; 604 MB | 201; 417 MB | 190; 421 MB |
| the median machine | 41% busy | 39% | 40% |

The gain of starting 16 invocations at a time is not shown by itself. In the bursts that we looked at, the lease's longest gap fell from 4.4 s to 3.5 s, but HTTP/2 came with that change.

**One driver keeps 10,000 workers busy within a pass, but not through a handover.** In the third run a successor started its first worker after 11, 8, 27 and 25 s. It first reads its workers' records and lists the intermediates.
And a slot is free only once its adopted worker's last record has been read, at a laptop's pace. The third pass, which met a handover, took 123 s and 21,200 invocations, where the second took 100 s and 11,100.
These drivers lived for 240 s. With Lambda's 900, this job would have had no handover.

What to try next: more reads at once for a driver in a function, and a standby that reads ahead.

### For comparison: 2,000 workers on one machine

Measured with `benches/two_thousand.py --tls` on 32 idle cores. The two builds ran alternately. Their three passes need 57 s of the links. In each one's slowest run the machine's host was short of processors.

| commit | seconds to the manifest | forecast | dollars | thousands of reads | thousands of writes | workers' CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| near ddc8c2c0 | **145, 149, 161** | 113 | 1.01, 1.00, 1.02 | 709, 692, 663 | 83, 83, 84 | 1,113; 1,096; 1,200 |
| 73652c9e | 206, 195, 171 | 140 | 1.20, 0.97, 0.96 | 767, 614, 589 | 109, 91, 92 | 2,080; 1,563; 1,528 |
