# Where the time goes

## The question for many machines

Written before any was used. **With workers of the real size and the main job's load on each, where do the seconds between the links' floor and the manifest go?**
One machine feeds about eight links of 75 MiB/s. With so few workers a fault of 1% seldom strikes, a pass has no tail, and a merger has a tenth of its real sources.

The whole job does not fit: it stores 26 TB at its peak, and the largest cluster to be had has 1,000 disks with 24 GB free on each.
A link of 75 MiB/s and its share of the store take about three cores, so its 2,048 cores could feed a third of the 2,000 workers.
We take 250 machines of four cores, for 1.25 TB on 250 workers. That is an eighth of the job, with the same 5 GB for each worker. The machines' budget then allows one run before the speed work and one after, and leaves half for the terabyte on 1,000 machines.
Eight machines rehearse it first.

## 1 TB on 200 workers, before the speed work

Three of the 250 machines did not come up, and the rehearsal showed that the store needs room. So the job was a tenth of the main one: 1 TB of clicks in files of 1 GB, on 200 workers and 247 machines.
It is the product of 33f789ab on the stand-in of 5bff15ba, with TLS, Lambda's share of a processor, one copy of each object, 1% killed and 1% slow. One run, measured. It passed `verify --input`.

**It took 325 s and $0.84. The limit is 145 s,** and the simulator gives 157 s and $0.55. The limit is the links': 75 MiB/s on each worker for 1 TB down, then 0.28 TB of packed records each way, then 1 TB up.

A share below is of all 200 slots, from the previous pass's 90% to this one's. It comes from the stand-in's logs of invocations and requests. A worker computes while it sends, so that row is apart.
Workers have no disk, and the median machine waited for its own under 0.5% of the time.

|  | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 0.8 | 73.8 | 131.0 |
| half, 90%, all had finished, s | 80.3, 96.8, 134.1 | 128.2, 128.8, 130.3 | 223.7, 236.1, 272.6 |
| the long tail, s | 37.2 | 1.5 | 36.5 |
| GB in the busier direction; the other | 1032; 292 | 316; 292 | 1020; 363 |
| sending: the link's busier direction is full | 75.6% | 39.2% | 60.4% |
| waiting for a first read, or for a first cell to upload | 0.1% | 0.6% | 2.8% |
| waiting in mid-span for the processor | 0.3% | 0.1% | 0.0% |
| waiting in mid-span for a store that refused or failed | 0.1% | 0.1% | 1.5% |
| waiting in mid-span for other reasons | 16.5% | 9.2% | 14.5% |
| waiting for a last upload, checks and records | 2.5% | 11.4% | 6.8% |
| made slow by a fault | 0.4% | 0.3% | 0.3% |
| cuts, digests and other brief steps | 0.2% | 0.4% | 1.4% |
| no worker in the slot | 4.5% | 38.6% | 12.3% |
| computing meanwhile, of a worker's share of a processor | 52% | 49% | 59% |

The manifest came 53 s after the last merger had ended.

| request | count | median, s | 99%, s |
| --- | --- | --- | --- |
| get of records | 85,590 | 3.669 | 81.451 |
| get | 42,741 | 0.041 | 0.247 |
| put | 18,150 | 0.050 | 0.157 |
| put of records | 8,902 | 1.162 | 3.490 |
| head | 7,324 | 0.039 | 0.135 |
| copy-part | 6,009 | 6.686 | 25.790 |
| complete-multipart | 5,831 | 0.951 | 3.857 |
| put-part of records | 5,748 | 3.320 | 9.025 |
| create-multipart | 5,739 | 0.052 | 0.174 |
| list | 621 | 0.035 | 0.100 |

Whole downloads and uploads are timed, so a merger's stream counts for as long as it is open. A link needs 2.3 s for a part.

### Why the last were last

No injected fault was among them. The median machine lost 2% of its processors to its host, but one lost 35%, and seven 15 to 19%. Every machine is also a store.

| tail | seconds | cause |
| --- | --- | --- |
| the sort | 37 | The slowest store had input files. Their sorters were taken for slow, and were copied. The copies read the same files from the same store, up to 22 reads of one file, and each was as slow. |
| the middle merge | | It waited for those sorters, so 39% of its slots were empty. |
| the last merge and the commit | 89 | 22 parts had no receipt, nearly all on the slowest store or the one that was fourth. Their inspections were copied too, until 18 workers read one part at 2 MB/s each. The slowest store sent 16 GB, where 4 GB were needed. |

`verify --input` had a tail of the same kind: 354 s, where its links need 103.

### What follows

- **The tail is 125 s of the 180 that were lost, and the product makes it.** A backup helps against a slow worker, and harms when the object is what is slow. The simulator's stores are all alike, so it never showed this.
- In mid-span, workers waited 9 to 17% of the time for a store that was slow and refused nothing. Their processors were half idle.
- A late answer sent 28 GB of uploads a second time, and late copies had about 70 GB of parts read back.

To repeat it, with [the steps for a fleet](../docs/internals/scale.md#across-machines):

- `serve`: `--tls --copies 1 --concurrency 494 --kill 1% --slow 1% --limit-cpu`
- `gen`: `--size 1TB --file-size 1GB --keys clickstream --workers 247`
- `sort`: `--passes 3 --workers 200`
- then `digest` on every machine, and `account --workers 200`

## The same job, after the speed work

The question, written before the run: **are the tails gone, now that backups are bounded, and do streamed files hold up on a store that is uneven?** Neither the simulator nor one machine has a store that is slower than the rest.

**No. It took 510 s and $1.34,** where the simulator gives 157 s and $0.48. That is one run of 6d901371 on 250 other machines, with the same options (measured). It committed, and so passed its own proof, but `verify --input` was not run, to spare the budget.

**The two runs cannot be compared.** These machines were far more uneven: the median lost 10% of its processors to its host, 64 lost over 15%, and the worst 44%. The first run had 2%, 8 and 35%.
So this shows neither a gain nor a loss. Running both builds on one cluster would have, and I did not. The logs of one machine were not fetched, and are missing below.

|  | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 0.9 | 100.5 | 209.2 |
| half, 90%, all had finished, s | 111.9, 137.0, 189.2 | 197.5, 201.1, 210.8 | 363.1, 459.9, 465.6 |
| the long tail, s | 52.2 | 9.8 | 5.8 |
| GB in the busier direction; the other | 1053; 293 | 303; 277 | 1021; 551 |
| sending: the link's busier direction is full | 51.7% | 24.0% | 25.0% |
| waiting for a first read, or for a first cell to upload | 0.1% | 0.4% | 1.4% |
| waiting in mid-span for the processor | 0.7% | 0.0% | 0.0% |
| waiting in mid-span for a store that refused or failed | 0.2% | 0.3% | 6.4% |
| waiting in mid-span for other reasons | 31.0% | 8.7% | 8.9% |
| waiting for a last upload, checks and records | 2.7% | 4.9% | 19.7% |
| made slow by a fault | 0.3% | 0.4% | 0.4% |
| cuts, digests, joins and inspections | 0.1% | 0.3% | 17.4% |
| no worker in the slot | 13.2% | 60.9% | 20.7% |
| computing meanwhile, of a worker's share of a processor | 47% | 25% | 23% |
| why the last were last | 14 took over another's work; 5 had more work; 1 struck by `--slow` | 14 took over another's work; 2 had more work; 2 struck by `--slow`; 1 ran slower | 19 took over another's work |

The manifest came 44 s after the last merger had ended.

| request | count | median, s | 99%, s |
| --- | --- | --- | --- |
| get of records | 65,976 | 5.207 | 77.478 |
| get | 26,762 | 0.055 | 0.387 |
| put | 20,030 | 0.078 | 0.317 |
| copy-part | 19,494 | 6.050 | 70.105 |
| put of records | 9,531 | 1.649 | 11.023 |
| head | 9,167 | 0.047 | 0.235 |
| put-part of records | 3,226 | 5.755 | 49.402 |
| complete-multipart | 2,114 | 4.482 | 22.198 |
| create-multipart | 1,812 | 0.082 | 0.350 |

### Why the last were last

| where | what the logs show |
| --- | --- |
| the sort | The last reads were of input files on the slowest stores, as before. Sorters still waited 31% of the time in mid-span, with half of their processors idle. A split is one stretch of one file, so its whole link hangs on one store. |
| the last merge | A file of 840 MB is completed on one store and then copied for its check. 3,943 of 19,494 copies were given up as late, and **315 GB of the result were read back**, against 70 GB with small files. Three quarters of the slots' time went to other things than sending. |
| backups | Over 1,100 of 2,118 invocations were backups, so a slow store still draws them. |
| sizes | 66 workers reported that their processor held them back, so later passes took 768 to 1,280 MiB and used a quarter of their processors. The machines' hosts were the likely cause. |

### What stands in the way

Twice the limit is 290 s, and neither run reached it. The store here is machines that differ severalfold, and each object lies on one. S3 spreads an object over many, so these runs are harsher than it is likely to be (not measured).
But the product makes a slow store worse, in three ways, and they come next:

1. A late check turns into a read of the whole file, from the same slow store. It should wait for its copy, or check each send as it goes.
2. A sorter reads one file at a time. Reading several splits' files at once would let quick stores fill the link.
3. Backups should stop when most of them lose.

The simulator and the stand-in on one machine need stores of uneven speed first, so that these can be tried without a cluster.

## The rehearsals, and a change of the stand-in

Eight workers on eight machines, with no tail to speak of, one run each (measured). The first two passes kept their links 74 to 94% full.

| stand-in | input | the last pass, over its floor | median completion of a part of 100 MB |
| --- | --- | --- | --- |
| 33f789ab | 40 GB | 1.86 | 2.3 s |
| 5bff15ba | 24 GB | 1.59 | 0.6 s |

The stand-in kept an upload's pieces on any store, and at the completion sent them through the endpoint to the object's. With the copy that checks it, each byte of a result crossed the network four times.
Pieces now lie with their object, so it crosses twice. That is no gain of the product. A completion still copies the bytes on one disk. Hard links would end that (reasoned, not built).

The first run and the rehearsals took 347 core-hours, and the second 259. I had planned 230 for each: the start, three dead machines and the tails took the rest. That leaves 394, and not the half that was meant.

## Later

[A store of uneven speed](an-uneven-store.md) is now modelled, and [the terabyte on 2,000 workers](a-terabyte-unattended.md#where-the-time-went) has the next table. This job on 200 workers has not run again.

## The main job on one machine

`4GB-mission` had last taken 45 to 47 s and 3.1 cents, against 43 to 45 s and 2.9 for 6d13babc. **That was no regression.** On 256 seeds the simulator gives 44.69 s for e5cedd5a and 44.73 s for 6d13babc, each ± 0.07, and 2.95 cents for both.
The faults alone spread a job from 43.3 to 46.0 s (the 10th and 90th percentiles), so three runs cannot tell two builds apart. [Timed in turn](../docs/internals/performance.md#the-main-job-scaled-down), 73b28c7e takes 43.0 to 44.4 s and 2.8 to 3.0 cents. **The targets of 40 s and 1.5 cents are missed.**

Each column is one run of `benches/accounted.py`, with up to two others beside it (measured). The last build's host was busier than the others'.

| seconds of the average slot | 6d13babc, calm | e5cedd5a, calm | e5cedd5a, 2 killed and 2 slow | 73b28c7e, calm | 73b28c7e, 4 killed and 5 slow |
| --- | --- | --- | --- | --- | --- |
| the links | 35.76 | 35.76 | 35.76 | 35.76 | 35.76 |
| the start | 0.59 | 0.48 | 0.79 | 0.78 | 0.54 |
| a sorter's uplink is idle | 1.37 | 1.37 | 1.34 | 1.36 | 1.36 |
| a middle merger's is | 0.92 | 0.95 | 0.93 | 0.93 | 1.48 |
| a last merger's is | 1.57 | 1.59 | 2.90 | 2.26 | 3.02 |
| empty at the two barriers | 1.24 | 1.07 | 1.60 | 1.17 | 0.69 |
| empty until the last merger and the commit | 1.14 | 1.25 | 0.54 | 1.85 | 1.15 |
| cuts, digests and inspections | 0.30 | 0.28 | 0.43 | 0.28 | 0.60 |
| struck workers, and bytes sent twice | 0.04 | 0.04 | 0.92 | 0.04 | 1.32 |
| **the job** | **42.9** | **42.8** | **45.2** | **44.4** | **45.9** |

| cents | | | | | |
| --- | --- | --- | --- | --- | --- |
| writes of the result's files, and their checks | 0.84 | 0.84 | 0.87 | 0.84 | 0.87 |
| writes of runs and merged cells, indexes, cuts and digests | 0.57 | 0.57 | 0.58 | 0.57 | 0.58 |
| writes of workers' records | 0.44 | 0.45 | 0.55 | 0.45 | 0.56 |
| drivers, with their records and listings | 0.44 | 0.44 | 0.47 | 0.45 | 0.47 |
| workers | 0.27 | 0.27 | 0.28 | 0.27 | 0.29 |
| reads | 0.24 | 0.24 | 0.29 | 0.24 | 0.32 |
| **the job** | **2.81** | **2.81** | **3.05** | **2.83** | **3.08** |

The largest loss is one cell in each pass, whose download or upload overlaps nothing. Smaller cells shorten that and cost more, so the two targets pull apart.

A busy host adds seconds to the last merge. With four jobs at once and 129 s of the processors' time lost to the host, jobs took 46.6 to 48.4 s, the calm one too.
On a machine with a load over 100, the logs showed why: a merger of the common key reads one source at a time, through a socket of 16 KiB, and got a third of its link.
Stripes are meant for that, but here one is larger than a source's object (reasoned).

### What was tried

All are simulated, with the mean of 64 to 256 seeds. None was kept.

| lever | seconds | cents | verdict |
| --- | --- | --- | --- |
| none | 44.7 | 2.95 | |
| `--worker-link 10MiB`, which plans smaller cells | 42.5 | 5.83 | Twice the price does not reach 40 s. |
| `--prefer cost` | 53.2 | 2.37 | |
| `--tune least_flagging_workers=32` | 44.3 | 3.00 | 1%, and it has not been through the fault tests. |
| `--tune fault_margin=0.000001`, with the last row's change | 44.5 | 2.95 | The margin gives two spans a 14th cell. Without it a calm job gains 0.9 s, which repairs then lose. |
| a dead worker's slot steals nothing while its cells are looked up (ac374ad8) | 44.6 | 2.94 | Within the noise. |

The last row's fault has a worse form, which [0.12.0 mends](bugs/backups-take-the-slots-of-repairs.md). Free slots can all go to backups during that look-up, and the lost cells then wait for one of those.
In one of 19 simulated seeds of `busy_store.py`'s calm job, that made 87 s into 132. Real runs of that job took 112 and 135 s, and were not traced.
052b36c0 keeps a slot for such cells. Only unit tests have run on it, so it is reverted.

## 2,000 small workers have become slower

`benches/two_thousand.py --tls`, with one run for each measured figure, and six seeds for the simulated ones:

| build | measured, s | simulated, s |
| --- | --- | --- |
| 6d13babc | 152 | 146 to 149 |
| e5cedd5a | 215 | 148 to 265 |
| with longer trials (22aa7143; measured at 73b28c7e) | 198, 219 | 137 to 162 |

In the simulator the cause was a trial that no worker could pass. A merger reads a block of every source before its first record, and on a slow link that outlasted the trial of a span of one or two cells.
Repairs are such spans. Their flags counted as [copies that had lost](an-uneven-store.md#the-rules), about 30 in a job, and without credit the workers that were truly slow were left to finish.
A trial now allows for those blocks, and at most two copies lose. 10 TB of clicks takes 161.5 to 165.5 s and $4.56 to $4.61, where it took 161.9 to 167.9 s (simulated, three seeds).

**Real processes show no gain from it.** Their last merge still starts at 134 s, where 6d13babc's starts at 100, and they replace 131 to 202 workers as slow, for its 107.
The guess was the same loss of credit, by flags that the real merger raises and the simulated one does not. But in one run with `--workers 600 --size 1500MB`, only one copy of 36 lost (measured).
That guess was wrong: [a slow link passed for stalls](bugs/a-slow-link-passed-for-stalls.md). [The passes' tails](the-passes-tails.md) goes on from here.
