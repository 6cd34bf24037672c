# Every part can leave a slow name

## The problem

[On 500 machines](a-terabyte-unattended.md) the last 280 s of 1,126 were most likely parts that waited for one slow store. A streamed file could [begin again under another name](late-checks.md), and a part of one piece could not.

One machine shows the same. `benches/slow_names.py` sorts 800 MB into 100 parts of 8 MB, on 12 workers of 2.5 MiB/s, and puts the parts on 24 uneven servers.
With e5cedd5a and a slowest server of 0.4 MB/s, the job was 98% done after 70 s, and gave up five minutes later (measured). The simulator's log of a like job shows why:

1. A few parts share the slow server, and their workers become overdue.
2. Their backups upload the same parts under the same names, so each takes a share of that server.
3. A completion's share is then too small for its time limit, and it begins again for ever.

That is the cause here. The names of the terabyte's stuck parts were never traced, and that job was not run again.

## The rule

`worker/invocation/uploads/trials.rs` has it once, for streams and for parts of one piece. **A file's first send is a trial of its name.** If that takes three times the worker's best time for its bytes,
plus the time of what shares the link, plus a second, the file begins again as its next edition. It tries three names at most.

- Only the send is on trial. The upload that is left never gets a completion, so no late write can make a part of it. The worker tries to abort it, and the driver aborts any that stay, before the manifest.
- The new name is created and checked as any other, and its receipt tells the driver.
- The best time is read while the trial runs. So a span's first part is judged by its second.
- A worker that takes over often has only the slow cell. Until it has an upload of its own, it goes by the time that the driver has seen others take.
- A send under 5 MiB stays, and so does a file in a local folder.
- The send of a part of one piece is dropped, as a try that loses is. Megabytes of it can lie in buffers, which such a store takes minutes to drain (reasoned).

## On real processes

Measured, in turn, on seeds 1 to 3. Every result was verified. Builds and tests shared the 32 cores. The experiment was built on e5cedd5a, before its rebase. *Stopped* is a job that gave up after 300 s without progress.

| seconds | e5cedd5a | this rule alone, 49ea0e2f | parts moved | with [fewer uploads in vain](uploads-in-vain.md), 73b28c7e, run later |
| --- | --- | --- | --- | --- |
| `calm` | 66.9, 64.3, 66.1 | 64.9, 64.3, 66.5 | none | 73.4, 68.3, 66.2 |
| `uneven`: the slowest server moves 0.8 MB/s | 282, stopped, stopped | **88, 79, 111** | 6, 5, 7 | 85, 99, 74 |
| `crawling`: 0.4 MB/s | all stopped | **81, 103, 71** | 4, 2, 3 | 87, 89, 81 |

A job's id is in its names, so a seed does not fix which parts are slow. An earlier run of e5cedd5a on `uneven` took only 90 s. The last column ran at a load of up to 600.

## Options

Simulated, with the switches of 49ea0e2f, "Experiment: a part of one piece leaves a slow name". Seeds count from 1.

| seconds | e5cedd5a | **built** | twice the best time, `X_LATE=2` | never the driver's time, `X_PLAN=0` |
| --- | --- | --- | --- | --- |
| the benchmark's `uneven`, six seeds | 138 to 491 | 77 to 95 | 75 to 92 | 77 to 95 |
| its `crawling`, six seeds | all stopped | 71 to 80 | 71 to 84 | 71 to 80 |
| 200 MB on a quota of 28, in parts of 8 MB; the slowest of 12 servers moves 0.2 MB/s | all stopped | 48, 43, 66, 47 | 45, 39, 58, 44 | all stopped |
| 200 GB of clicks on a quota of 40, `--file-size 100MB --servers 49` | 231, 227, 249 | 177, 208, 179 | 178, 205, 176 | 177, 210, 179 |
| the same in streamed files of the default size | 225, 251, 213 | the same | 210, 227, 200 | the same |
| files of 100 MB on an even store | 167, 169, 167 | the same | the same | the same |
| those with `--stall 10%` | 205, 195, 192, 202 | 208, 201, 195, 209 | 212, 201, 201, 220 | 208, 201, 195, 209 |

The rows of 200 GB have three passes, and all but the last 1% killed and 1% slow.

**The price is in the last row:** a send whose tries all stall looks like a slow name. About 100 trials fail, and the job takes up to 3.5% longer. A factor of two gains up to a tenth on uneven stores,
but fails twice as many there and costs up to 9%. So three stays.

- Giving the driver's time to first workers too (`X_PLAN=2`) changed nothing in the first two rows. It would move parts for a link that is merely slower than expected.
- Moving parts of any size (`X_LEAST=0`) gained at most 8 s of 92 in the small job below, with the fault from the start, and lost up to 3. A small part's time is mostly latency, so one slow answer would rename it.
- The driver's time has its own price: with 10% of workers killed and 10% slow, on slow links, up to four files moved for nothing. One job of eight took 294 s for 276, and the others no longer.
- Putting the opening on trial too would find a queue sooner. But an opening that is dropped can land after the clean-up, and leave an upload (reasoned, not built).

I first took the driver's time for a refinement. The third row shows that a job with one part for each worker needs it.

## The targets for a slow cloud are still missed

Those jobs have parts far under 5 MiB, so this rule does nothing for them. They are the jobs of [One race for every request](one-race-for-every-request.md#real-processes), with new uneven keys in each run.
Measured, in turn, and every result compared with a stable sort.

| seconds | calm | e5cedd5a | 73b28c7e | its worst, over calm | target |
| --- | --- | --- | --- | --- | --- |
| 4% of names busy, 18 runs each, at loads of 30 to 600 | 40 | 45 to 78, median 61 | 49 to 89 and one of **199**, median 61 | **5.0** | 1.5 |
| one member of six, a store with its launcher, runs 25 ms in each 500; load 40 | 42 | 64, 79, 66 | 65, 67, 67 | **1.61** | 1.6 |
| the same at loads mostly over 200 | 42 to 53 | 200, 242, 79 | 177, 114, 114 | 4.0 | |
| the same with the launcher apart, at such loads | 46 to 76 | 123, 85, 70 | 109, 73, 80 | 2.2 | |

A starved process must win a processor in its 25 ms, so those figures follow the machine's load more than the build. They show no gain.

The run of 199 s was not traced, and the four slowest of the first row are all the new build's. The simulator shows no such difference: with the fault from the start, the slowest of 24 seeds takes 159 s before and 140 s after.
To meet the targets, small requests and reads would have to avoid the server too.

## What is left

- **A file that the store joins from pieces keeps its name,** since it has no send to try. If its server is so slow that a completion outlasts its time limit, each try begins again, and the job stops.
  `simulate --size 130MB --concurrency 3 --memory 64MiB --file-size 70MB --whole-cores --servers 1 --server-rate 400kB --fault-keys 00000001.dat` does so, before and after. A resume meets the same name. [That is mended since](bugs/second-completion-starves-the-first.md).
- A worker with only one part waits for its backup, and so for as long as the driver starts none.
- A name that passes its trial and is slow afterwards holds its file. So does a store that is under three times slower.
- A partitioned cell's file that has moved twice, and whose receipt is lost, is not found, and is made again (reasoned).
- A merge of earlier results whose proof fails takes a moved part for one that it has made again. That can use up one of its three rounds (reasoned).

`tests/interop/test_slow_names.py` has a real worker leave a name, and a resume keep such a part. The `busy` histories fail unless parts move in at least five of them.
