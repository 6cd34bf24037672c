# The price of a second try

This goes on from [One race for every request](one-race-for-every-request.md). "The experiment" is the commit "Experiment: pass on stalls", which has the `X_` settings.

## The problem

Both [runs on many machines](where-the-time-goes.md) lost most of their time to a few slow stores, and neither model had any.

## The model

Under `--servers N` each object lies on one server. Its reads, uploads, copies and completions share that server's rate equally. Speeds are quantiles of a log-logistic distribution, so all seeds have the same ones.
`--busy-names` stays a mechanism of its own. It serves requests in turn, so small ones wait for seconds. On the fleets they did not: 99% of small reads took under 0.4 s.

| 1 TB of clicks on 200 workers, 1% killed, 1% slow, simulated, seed 0 | 0.10.0 | the experiment | the fleet that it stands for, measured |
| --- | --- | --- | --- |
| calm | 169 s | | |
| `--servers 247 --slowest-server 20%` | 311 | 275 | 325 |
| `--servers 247`, whose slowest has 10% of 1 GB/s | 491 | 423 | 510 |
| the same with `--server-rate 500MB` | fails: completions time out | not run | |

Only those two totals were fitted, and the first fleet ran a build with small files. The experiment's column is the race and the priced tries together.

My first model let a completion's work go on after its client had left. 0.10.0 then never finished, at any setting that I tried: it repeats a completion after 0.9 s and every 30 s, and the copies piled up. The stand-in ends
that work with its request, so the model does now. What S3 does is not known, and that is a reason to repeat completions late.

## A second try has a price

On the second fleet 847 of 1,171 completions were sent twice, and each copied 840 MB on the same slow disk. A later rehearsal sent nearly every piece to a slow store twice.
Now a costly try waits for about as long as it would take: an upload for the time in which it was sent, a completion or a copy for its bytes at the rate of the client's slowest upload. Neither mistake then costs much over twice the least.
Where many requests stall, that wait is dropped.

## Stalls are passed on too

The race passed on only queues, for fear that wins would hasten a calm job's workers. But with 20% of requests hanging, a fifth of first hedges hang too, and such a worker took that for a queue.
A worker now reports stalls if one try in fifty was a win, and the driver passes that on from 15% of workers.

| simulated, seeds 1 to 4, links of 256 KiB/s | calm | 0.10.0 | the experiment, before its reader and its estimate of the link | the same without the rumour of stalls (`X_STALLS=2`) |
| --- | --- | --- | --- | --- |
| 150 MB on 64 workers, 20% hang for 30 s | 42 s | 169 to 256 | 129 to 168 | 128 to 182 |
| 50 MB on 24 workers, 4% of names busy | 39 | 100 to 131 | 67 to 94 | 67 to 94 |

So the rumour by itself gained little, which I did not expect. Nor did a third try before any win (`X_TRIES=2`). The stand-in's log showed why: a hung upload of 270 kB was repeated after a median of 7 s, and a tenth after 14 s or more.
The wait for its buffers to drain came from the mean rate, which the stalls had halved. And the second try began with a HEAD, which hung one time in five. Where many requests stall, the link is now taken from the reads' peak, and the HEAD is left out.
The simulator cannot show that, since its records do not pass the client's meter.

| real processes, one run each, answers checked | calm, from the last entry | 33f789ab, likewise | before that change | the experiment | target |
| --- | --- | --- | --- | --- | --- |
| 20% hang, from the second pass | 42 s | 111 to 129 | 119 | **83** | 84 |
| 4% of names busy, from 40% of the second pass | 39 | 58 to 190 | | **67** | 58 |

These are debug builds at a load of 60 to 110, and the runs did not alternate. One run does not show the target met. At a load of 230, a later build took 141 s under hangs and 84 s when calm, and 63 s with busy names and 51 when calm.

## Why the patience did not hold

With every request 8 to 30 s late, jobs stored nothing for up to 770 s under a patience of 60. A merger met one stalled download after another. Each was within the patience, and the limit on silence soon learnt them as usual.
So the worker reported no trouble, and the scheduler waited for it as healthy. 0.10.0 stopped only because it dropped its writes.

- *Making such jobs finish* was my first try. A silent stream is now kept until a new one has given a byte, so a stall costs no more than its length. That is right, but more cases failed with it.
- *Adding the stalls up* ends them. A sorter or merger counts the time in which it received next to nothing since it last stored an object. It reports trouble at an eighth of the patience and gives up at half.
  Giving up at the whole patience left six cases 4 to 47 s late.

Three more faults came out of the same tests.

- A stream that was replaced again and again joined two versions of a record that is rewritten, so a standby never read a whole bulletin. A new stream must now give all of a short rest to win.
- With answers to writes 10 s late, a worker's record left each home after 8 s, and the driver read the stale one in the first. It now stays for 12 s, and later homes have longer.
- Openings were hedged until the budget ran out. That left 409 uploads to abort, which took 130 s. An opening now gets one second try, unless many requests stall.

## What is left

- **A starved store.** One of six that ran 5% of the time cost 120 s against 42 (measured once, before the reader's change, with its launcher starved too). Parts have one name, and objects that are already there must be read from there.
  Moving an intermediate whose upload crawls to its next home is reasoned, not built. In the model intermediates are under a quarter of a server's bytes.
- 10 TB with 10% of requests stalling, and with a dead bucket, were not simulated again.
- A command's first record and a driver's unconditional writes are still not hedged. One such hang cost a simulated job 30 s.

## The cost limit

With the race, a laptop's job on a store that is 1 s late ended at 100.15% of its `--max-cost` (simulated). Twice the closing writes were kept back only once the lease had gone stale, and such a store leaves it fresh.
Up to 0.5% of the limit is now kept back for them anyway, and the limit holds at every lag of the test. The first mend changed nothing, even at 12%: it lowered a limit that the next look at the store set again.
