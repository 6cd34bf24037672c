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
