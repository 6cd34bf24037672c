# Four ways in which the limits and the bill still broke

Each had a failing test before its fix. All figures are simulated unless they say otherwise, and "before" is 33f789ab.

## Workers that hang

[The kernel's timer](workers-that-hang.md) was 100 s. A slot is given away after 60 s of silence, and an allowance may pay for a few seconds.

| option | verdict |
| --- | --- |
| Keep a silent worker's slot for 100 s | Reasoned, not built. Every vanished worker would cost 40 s more, and the cost limit would still break. |
| A fixed timer of 55 s | Reasoned, not built. It mends `--workers` only. |
| **The timer follows the two deadlines that a running worker keeps by itself** | Chosen. It is the lesser of the silence and the allowance that are left, and at least 1 s. |

| every size hangs, 600 MB on `--workers 8` | before | after |
| --- | --- | --- |
| most workers at once | 15 or 16 | 8 |
| true cost over `--max-cost`, at five limits under either driver | up to 215% | under 100% |
| the bill over the true cost | 16 to 57% | 95 to 105% |
| seconds lost by the week of `slow_cloud.rs`, when its mergers' size hangs | over 100 | 62 |

One real sort of 60 MB under `--max-cost`, in which all 62 workers hung, had 8 at most and was billed 83.4 GB-seconds for 82.9 (measured, a debug build, stopped after 150 s). Its workers were killed after 21 s.

The price is that a process which is only stopped, for over about 45 s or beyond its allowance, is now killed and does not close in good order.
Deaths now come before a silent worker need have been replaced, so a hang is told by the silence or the allowance that it has used up, and not by the time since its replacement.
A worker that hangs before it has read its task has the full minute, whatever its allowance. Drivers in functions still have no timer.

## The bill

| fault histories that missed by over 5% | before | after |
| --- | --- | --- |
| `billed`, seeds 0 to 599 | 5 | 4 |
| `relayed-billed`, seeds 20 to 169 | 8 | 0 |

The second row was measured with a judge that lets a sort off freezes which it cannot foresee, as below. Seven of its eight misses were of writes, which that does not touch.
A worker that stood still until its time limit was billed for requests all that while, so writes were up to 10% too high. Its requests now end with its silence.

Two of the five `billed` misses had about 25 workers frozen at the end, each billed with a chance of two thirds where nine tenths were frozen. The deaths that go untold were counted up to the present,
and the freezes only once they had ended. Mending that took them from 94.7 and 94.9% to 95.5 and 94.9%, so one still misses.

The other three (165, 492 and 533) have four to seven workers frozen as the job ends, and none that has woken. `status` gives 99.7% once they have.

**A wrong guess** was that a worker's open connection could settle these. A worker that vanishes leaves its connection open too, and `the_bill_is_true_when_workers_vanish` demands that it be billed as dead.
Up to the moment of the bill the two histories are the same. Only a figure that is padded for every vanished worker could pass both, and none can once the freezes are over 9.5% of the bill. Waiting for the replies would, at up to a minute for each command with a silent worker. That was reasoned, not built.

So the judge was wrong for such histories. It now judges the sort's figure as that of the twin whose workers vanished, and in every history also asks a later `status` for the whole truth.
[A second author checked that](checking-the-faster-exchange.md) with planted errors, and tightened it twice. One seed in 600 still misses, at 94.9%.
Any change moves the draws. At 6d901371 the standing seed 921002148 missed at 94.2%, and it passes now only because its draws moved again. A variant of it with 95.6% lacked about five freezes even in the later `status`.
The likely cause is that `with_unseen_freezes` takes its mean from the replies that came, and the frozen are the ones whose replies do not. That is not mended.

## The patience

Eight of 72 sorts in a store that lags by 1 to 30 s stopped late, by up to 261 s. None does now. The scheduler had been blamed for all of it, but seven of the eight had cloud drivers.

| cause | fix |
| --- | --- |
| A driver that had stopped was cut off before it could store its error, and replied with nothing. | Its reply has the error. |
| A watcher began its patience anew at each bulletin, from when it had read that. | The bulletin tells how long the outage has lasted, and the watcher counts that and the bulletin's age. |
| A worker that gave up for want of a record did not count its silence as time held up. | It does. |
| The driver's own slow requests between two steps were no part of the outage that followed. | An outage that a worker reports dates from when the driver's lease became slow to renew. |

The first three were built together, and left two sorts 1.4 s late. The fourth mended those.
To date every outage from the last stored cell was reasoned and not built: one silent worker would then end a job whose cells take longer than the patience.

## `--workers` after a takeover

History 77474 of `slow` no longer passed the limit, but a sweep of the seeds after it found 78440, which did. There were two causes.

- A save that was held up could land over a later one. In the new test a session went back from 31 s to 5 s. Saves are now conditional, which costs two reads after a lost reply.
- In 78440 a driver deleted the record of a slow worker that it had adopted. That worker's own driver had never listed it, and the new driver's saves hung. Such a record now stays until a save has listed it.

The checker's real jobs that passed the limit under `--slow-ack` were not run again. A third cause may be left: a successor frees a slot when it sees a last record, though that worker may still be waiting for the write's answer.
