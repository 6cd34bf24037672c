# One race for every request

This goes on from [Silence is load](silence-is-load.md), and [The price of a second try](the-price-of-a-second-try.md) from this. The race was held back for one release. Simulated jobs have 1% killed and 1% slow, but for those of 50 MB. The two commits that begin with
"Experiment: one race" and "Experiment: tell workers" have the settings named here as `X_` variables. They are *the first build* and *the second*.

## The problem

Reads, uploads and upload's steps each had their own rules for silence, in three loops. With 10% of requests stalling, 10 TB took 3.1 times the calm job. With 4% of names on one overloaded server,
a small job took up to 5.5 times. A tail of 90 s had not been traced.

## Where the seconds went

| who waited | for what | found by |
| --- | --- | --- |
| a worker whose first read and its hedge had both stalled | It took 10 s for the usual latency. Its limits were then longer than a stall, so each later one ended by itself and confirmed them. | reading; the tails went with the fix |
| the manifest, for 29 s | Copies within the store were never hedged. | the log of 10 TB |
| a new driver, for a whole stall | Its first listing and that one's hedge had stalled. With no win yet, it took that for a queue. | the new log line `a request was slow` |
| the job's record and its stages | A driver moves few bytes, so it took its link for 16 KiB/s and gave its buffers 10 s to drain. | the same |
| uploads on slow links, for 25 s | Reads' hedges had used up the budget. | the stand-in's log of requests |
| every worker, at a server with a queue | Each had three free hedges, and ended before it could profit by their loss. That doubled the server's load. | `X_QUEUE`, below |
| the same, once more | One worker's record lay on that server. It was replaced as silent, by 23 workers that all read the same slow runs. | the log of seed 101 |

## The rule

`store/src/policy/race.rs` holds one loop for all requests. The first try is never dropped for silence. Later ones start beside it, and who is answered first says what silence means.

- If the later try wins, requests stall. Waits shrink to a few usual latencies, and the hedges are refunded.
- If the first wins after a long wait, there is a queue, and hedging stops. Workers report that, and the driver tells new ones.
- The usual latency is a geometric mean. One stall in ten raises it 1.8 times, and an arithmetic one 34 times.

Only evidence of a queue is passed on. A report of wins would hasten every worker of a calm job, in which one request in 10,000 stalls (reasoned, not built).
A worker that has only heard of a queue reports none, so the rumour ends 30 s after its cause.

A silent *bucket* is told from a silent name by three HEADs of other names in it. It is given up in under 20 s, not 40. And a write to a store that is 8 s late throughout now takes 8 s: it used to be dropped at 4.

## Requests that stall

The least cost is 1.11 times the calm job, since a tenth of the uploads must be sent twice over a link that is full (reasoned).

| `--stall 10%`, simulated | 1 TB on 200 workers, seeds 2 and 3 | 10 TB, seed 1 |
| --- | --- | --- |
| calm | 212 | 223 |
| 33f789ab | 306, and 311 for seed 1 | 689 |
| the first build | 275, 272 | 339, of which the manifest's copies took 29 |
| the second | 278, 281 | |
| the second without shorter waits (`X_GET`, `X_BODY` and `X_ANSWER` at 100) | 284, 283 | |

With all these rules, and with [streamed files](../docs/internals/architecture.md#files-larger-than-a-cell), 10 TB takes 325, 325 and 309 s on seeds 1 to 3, against 220 s when calm. That was before workers were fitted to their processors.
**The worst is 1.48 times the calm job, so the target of 1.3 is missed.** In the first build's log each pass ended with workers that had met several stalls, each of which costs a cell's upload, and a stalled cut cost 10 s.
A driver's unconditional writes and a command's first record are still not hedged, since a late one could do harm. Each that stalls on the job's path costs the whole stall.

I expected the shorter waits to be the main gain, since a merge meets its stalls one after another. They give 2%. The estimate of the latency and the copies gave most of it.

### The same job at e5cedd5a

It takes 365 s on seed 1 and 363 s on seed 901, against 222 s when calm (simulated). That is 1.64 times, and so worse than above. At 73b28c7e, seeds 1101 to 1103 take 327, 339 and 342 s, or up to 1.53 times. The changes in between were not bisected, and nothing was mended. The logs show:

| seed | seconds lost | to what |
| --- | --- | --- |
| both | about 45 | The median sorter takes 87 s, not 68, and the mergers 74 and 82 s, not 66 and 69 (seed 901). |
| both | about 10 at each barrier | One cut in ten takes 10 s longer. Its upload most likely gets no second try, since the model's downloads bypass the client's meter and the link seems to have 16 KiB/s. A real worker would know better. |
| 901 | 10 | The command's first record stalled. |
| 1 | about 30 | The last pass's first 1,068 mergers took 4 s to open, so the window held the rest back. Congestion control took that round's 599 reads for the store's rate, though nothing had been refused, and the next spans got up to 80 cells, not 38. |

The last rule is older than the race. Counting such a round only once the store has refused reads would mend it, but would plan too short spans on a store that is slow and refuses nothing (reasoned, not built).

## A server with a queue

50 MB in three passes on 24 workers of 256 KiB/s, with `--busy-names 4% --busy-rate 250KB` from the start. The calm job takes 39 s, and makes 4,500 requests.
One try of 4% of them, with their bytes, takes that server 71 s. So 1.8 times is the floor, and hot names move it either way.

| simulated, seeds 1 to 8 | seconds |
| --- | --- |
| 33f789ab | 98 to 174 |
| the first build | 75 to 131 |
| the same with one free hedge (`X_FIRST=1`) | 73 to 127 |
| the same if every client knows of the queue from the start (`X_QUEUE=1`) | 64 to 90 |
| the second build, in which the driver tells workers once 10% have met it | 57 to 132 |
| the same at 2% (`X_SHARE`); the product has 5% | 57 to 123 |

Two more rules came from seed 101, which took 181 s: no silent worker is replaced during a jam, and no audit is called while workers report a queue. They were not measured by themselves.

To go below that floor, requests would have to avoid the server. Parts and the job's records have one name each, and readers ask a first home first. A list of moved names in each task would spare
the reads of intermediates written after the fault (reasoned, not built).

## Real processes

Measured, with new uneven keys in each run and every result compared with a stable sort. Three passes on links of 256 KiB/s. The new builds are debug builds. The machine's load was 60 to 190, and the runs did not alternate.

| fault | calm | 33f789ab | now | worst, over calm | target |
| --- | --- | --- | --- | --- | --- |
| 4% of names busy, from 40% of the second pass; 50 MB on 24 workers | 39 s | 58, 71, 79, 101, 122, 190 | 50, 53, 58, 61, 66, 72 | **1.85** | 1.5 |
| 20% of requests hang for 30 s, from the second pass; 150 MB on 64 | 42 | 111, 121, 129 | 104, 105, 106, 127, 158 | 3.8 | 2 |
| one store of six runs 5% of the time; the same job; the second build | 43 | not run | 85, 107 | 2.5 | 1.6 |

Every job had one driver, and none called an audit.

**Hangs show no gain on such links.** A cell of 250 kB fits in the buffers, so an upload shows no progress, and may need 3 to 6 s to drain. Only then can it count as silent. At 75 MiB/s that wait is 40 ms (reasoned).
Reading the socket's unacknowledged bytes might show the rest (not built).

**A starved store is not helped either.** The stand-in keeps it in its groups, so hundreds of parts' writes and completions took 3 to 6 s each. A part has one name, and a second try meets the same store.

On a fleet of real size with one slow store, 33f789ab sent 294 uploads twice and 287 of the second ones lost. And 21 completions were refused while their own second try was under way.
A lost second upload now counts as a queue, and both tries of a completion are heard. Neither was measured on a fleet.
