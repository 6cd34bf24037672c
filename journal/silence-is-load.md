# Silence is load

## The problem

With 4% of names on one slow server, jobs were unfinished at 6.5 to 10 times their calm time. A read that was silent for 2 s was sent again, and at 12 s its object was lost.
Audits, repairs and copied workers then asked the same server. The opposite fault, requests that stall at random, needs *more* second tries. The two look alike to one request.

They differ in who is answered first. A second try passes a stall, and never passes a queue. So a client counts its *wins*, and those earn further tries.

The commit "Experiment: rules for a slow cloud, each behind a switch" has each rule under a name in `SKYSORT_RULES`.

## A server with a queue

Simulated: 50 MB in three passes on 24 workers of 256 KiB/s, with `--busy-names 4% --busy-rate 250KB` from the start, seeds 1 to 8. The calm job takes 39 s.
The server needs about 75 s for one try of each of its requests (reasoned), so that is the floor. All rows but the first two also have `refund`, `third` and `cap`, from below.

| rules | seconds | jobs that failed |
| --- | --- | --- |
| none | 592 to 1,972 | 3 |
| `crowd`: no copies of slow workers while over 5% of records show a jam | 171 to 352 | 2 |
| `crowd`, and `two`: no third try without a win | 139 to 413 | 1 |
| `crowd`, and `keep`: a silent home is waited for, 37 s, unless the next has the object | 127 to 588 | 0 |
| `two` and `keep` | 179 to 612 | 0 |
| **all three** | **88 to 167** | 0 |
| all three, waiting 19 s | 88 to 362 | 0 |

No rule is enough alone, since any one source of extra load keeps the queue growing. The product waits 30 s, and holds back a third try only if the store answers other requests meanwhile.

Wrong guesses:

- *Excusing each worker its own jams is enough* (`excuse`). It gained nothing. A record seldom shows a wait that is spread over several requests, and the fleet's share does.
- *New objects should be written away from a slow home* (`move`). The slowest job went from 137 to 130 s. Writers and readers still ask the first home first, so its load stays.
- Allowing one hedge until a win (`first`) gained about a tenth. It was left out, since a client that spent it on a slow answer would sit out the next stall.

Measured on real processes, with the fault from 40% of the second pass. The machine was busy, and a calm job took 41 to 48 s.

| build | seconds |
| --- | --- |
| 6d13babc | 237; an earlier test left two unfinished at 6.5 times the calm job |
| these rules, 15 runs | 47, 60, 64, 68, 73, 74, 78, 80, 81, 81, 82, 82, 93, **224, 235** |

The target was 1.5 times. The median is 1.9, and the worst 5.5. In the one of those two that was traced, two objects that many mergers read lay on the slow server. Its queue passed the wait, and 18 audits and 14 repairs followed.

**The price** is that a home which is dead and silent is given up for reads after about 40 s, and not 12. One that answers errors is given up as before.

## Requests that stall

Simulated: 1 TB on 200 workers with `--stall 10%`, 1% killed and 1% slow, one seed. The calm job takes 212 s.

| rules | seconds |
| --- | --- |
| none | 350 |
| `refund`: a hedge that wins costs no budget | 363 |
| that, `two`, `keep`, and `cap`: one wait teaches a limit at most twice its length | 322 |
| the same with `third` in place of `cap`: a silent hedge is followed by another, after a win | 324 |
| **both** | **305 to 314** |

The budget of hedges was expected to be the cause, and was not. A stall that ended by itself raised a limit to 30 s, so that the next ones got no second try.

**The target of 1.3 at 10 TB is missed.** Seed 1 takes 689 s, or 3.1 times the calm job, where 6d13babc takes 1,229 s. Real processes show no gain: 79 to 96 s against 78 to 92, on 150 MB and 64 workers.
Nor does 200 GB on 40 workers while 20% of requests for intermediates hang for 30 s: 332 to 363 s against 332 to 367 (simulated, four seeds). With 10% of the parts' requests stalling, it takes 218 to 221 s against 232 to 238.
A merge of 300 runs meets 30 stalls one after another, so even a span of one cell takes 17 to 24 s, against 4. But most of the loss is in tails.
A traced run of the experiment took 553 s: the passes were nearly done after 1.4 times their calm length, and then one or two workers held up each merge pass for about 90 s, and the manifest took 36 s.
Why those workers were so slow, and were not copied, was not traced. A guess is that their limit on a download's silence had passed 10 s: every stall then ends by itself, and keeps the limit there.

## A bucket that dies

These rules do nothing for it, since it answers with errors. With `--dead-buckets 1 --dead-after 140s`, 10 TB takes 321 and 305 s, against 296 and 313 s at 6d13babc (simulated, seeds 1 and 2). The target of 1.15 times the calm job stays open.

## What it costs a calm job

10 TB of random records, seed 1: 222.6 s and $6.52, against 221.8 s and $6.50 (simulated). The 2 cents are the intermediates' storage, which the model now counts. 1 TB on 200 workers took 213.5 s with the rules and without.

## What is left

All of this is reasoned, and not built.

- Trace those tails first. Then watch all of a merge's streams for silence at once, so that their stalls overlap.
- Let the driver, which sees all wins and jams, tell new workers not to hedge, and call no audit for silence while the store is jammed.
- Keep a silent write alive while its witness is asked. It is dropped at 4 s, so if every request takes 8 s no worker can store its record, and the job stops (simulated).
