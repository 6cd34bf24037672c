# One relay for each OUTPUT

## The problem

A record of 164 real jobs found two broken promises in a store that answers every request, but late (measured, at 6d13babc).
One `sort` spent 183% of its `--max-cost` at a lag of 8 to 15 s, and a dead driver went unnoticed for 226 s at a lag of 8 s.
With 20% of requests hanging for 30 s, four sound drivers led in turn.

Each command also had a relay of its own. Rivals found each other by listing, numbered themselves, wrote their limits into each other's briefs and into the lease,
and chose a twin to leave for. Two sorts cost up to 1.3 times one, and several passed `--max-cost` by up to a half in an outage.

## The design

| record | changed by | decides |
| --- | --- | --- |
| control | commands, by a conditional write | which relay runs, and the job's limits |
| bulletin | drivers, by a conditional write | which of the relay's drivers works |
| lease | the leader, by a conditional write | whether the relay or a laptop leads |

The decisions are in `core/src/relay/{control,silence,endurance}.rs`, with no I/O.

| invariant | why it holds |
| --- | --- |
| At most one relay is told to run. | The control record names one, and is replaced only on the ETag that was read before it. A stopped relay never runs again. |
| A late write cannot start or harm a relay. | A late order fails its condition, since Ctrl-C writes the record even when there is nothing to stop. All other records have their relay's name in theirs. |
| A command succeeds only after its own comparison. | The opener's driver compares for it. A joiner compares before it writes, and takes a result only if the bulletin names the job that it compared with. |
| A refused command changes nothing for a running job. | It has not written. A `--restart` makes a dry run before it replaces a relay. |
| All drivers keep to the same limits. | They are in the control record unless they are the last leader's. A command writes its own once, so the latest stands. An end that came before a driver had read them does not count for that command. |
| A cancelled relay begins no job. | `cancel` lists it and then looks for its job. Its driver stores the job and then reads the list. One of the two sees the other. |
| Two drivers of a relay never invoke workers together. | A driver's term ends 5 s after it sent its last confirmed bulletin, and a standby waits 7 s from when it saw that. Both are stretched by the delay in that bulletin. |
| A slow store deposes nobody. | A silence counts only once the standby has stored two records in it. A write that hangs is sent again beside itself, with the same bytes and condition. |
| A slow store hides no death. | A silence runs from the first look's answer to the last look's sending, which is all the time but two requests. |
| Unheard drivers do not pass the cost limit. | A watcher records each call in the control record first, so one calls for all. Each such call counts as if its driver waited as long as it may. |

One gap is left. The store has no conditional deletion, so the deletion of the control record after a refusal, if held up for seconds, can stop the next sort's relay.
A command that watches opens another, and a detached job must be resumed. No result depends on it.

## Options

| option | verdict |
| --- | --- |
| Make a laptop's driver a member of the relay, so that the lease goes | Reasoned, not built. Every local sort would store and poll a bulletin. |
| Keep the limits in the lease, which its holder rewrites anyway | That was the old way for laptops. At a lag L a command needs 3 L for its write, and the holder rewrites in L, so the command starves. Reasoned. |
| A numbered control record for each command, created if absent | Reasoned, not built. It needs a listing to poll, and numbers come again after a deletion. |
| Have the running driver compare the input for each joiner | Reasoned, not built. It spares a laptop the listing, but needs a queue of requests and answers in the records. |

## What each change gains

The first commit, "Keep the cost limit, and notice a dead driver, in a slow store", changed the rule of silence, what the limit keeps back, and the watcher's calls. It kept the relays as they were.

| | 6d13babc | that commit |
| --- | --- | --- |
| share of `--max-cost 0.02` spent at a lag of 12 s (measured; the old runs had 8 to 15 s) | 151 and 183% | 73%, in one run |
| from a kill to the takeover at a lag of 8 s (measured) | 226 s | 49 s, in one run |
| the most of its limit that a cloud-driven sort of 4 GB spent, at lags of 1 to 30 s (simulated) | 188% | under 100% |

The second, "Give each OUTPUT one relay, and the job its limits", has the rest. Its tests in `sim/src/laptop/relay_tests/` hold it to these bounds, all simulated. They were not run on the old code.

| | bound |
| --- | --- |
| six sorts of one job | two drivers, and under 1.05 times the cost of one |
| six sorts in 30 outages of five kinds | within `--max-cost` |
| every request 1 to 20 s late, or 20% of them hanging for 10 or 30 s | one driver in 240 s |

The calm job is as fast as before: a median of 3.075 s against 3.074 s, for 100 MB under a cloud driver over 40 seeds (simulated).

The new `slow` histories found an older bug in two of 200 seeds. A driver deleted the record of a worker whose own write was held up, and died before it had saved its session.
Its successor knew nothing of that worker, and passed `--workers`. Such a record now stays until a saved session lists its worker.

Of 600 new seeds of those histories, two more passed `--workers`. In 77076 the laptop had relieved dying drivers, and its own next call took it for dead. That is mended.
In 77474 a held-up save of the old driver's session landed during a handover, and the successor missed three stopped workers for 2 s. Saves are unconditional, which is the likely cause. That is [mended](limits-that-still-broke.md).

## What is open

- One build failed `billed` history 36, with 317 of 336 GB-seconds, and later builds draw another history from that seed. Four workers were frozen as the job ended, and none had yet been seen to wake,
  so `chance_frozen` billed them as dead. Their connections were still open, which the estimate could use. 120 new seeds passed.
- Under a limit of cents, a driver leaves after 20 s without a write. A successor needs four or five requests before its first, so from a lag of about 5 s none can take over, and the watcher ends at its patience.

## Wrong guesses

- That the source would be a third shorter. Without tests, and with the lease and the limits, it went from 4,947 lines to about 5,000.
  The rivals' code went, but about as much came for the control record, for the joiner and for slow stores. Most of the rest is the bill of silent drivers, the queue, relief by the laptop and the handover, which do not concern rivals.
- That the relay was why `--patience` was passed. A laptop's driver passes it too, since the scheduler counts an outage only from when it has heard of one.
  At lags of 8 to 30 s a job that gets nowhere still stops up to 290 s late (simulated). [Most of that was the relay after all](limits-that-still-broke.md#the-patience).
