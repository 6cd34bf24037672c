# How one client slows down when the store refuses its reads

## The problem

At 11ae44f a client kept 64 reads under way whatever the store said. On 128 worker processes at 150 reads a second that made
685,000 refusals for 80,000 reads. Refusals are free, but other people use the bucket, and the load does not buy one more read.

## The options

All three count a client's reads in a window, oldest first.

1. **Halve once a round** (`e334440`). It starts at 64. Below one, the window becomes a pause between reads, up to 1.5 s.
2. **Minus one for each refusal, plus a half for each read served** (`d1624c1`). It starts at 16 and doubles until the first refusal.
   It has the same pause below one.
3. **The same, with a floor of 4 and no pause** (`4fc4e63`). A refused read keeps its turn while it backs off.

## What was measured

Simulated, in virtual time: the real policy against a token bucket with 30 ms of latency, and no scheduler (`share` in
`store/policy/tests.rs`). The clients together want a minute's worth of reads. Each cell is the refusals for each read served.

| clients | reads a second | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| 1 | 50 | 0.37 | 0.50 | 0.82 |
| 4 | 150 | not run | not run | 0.87 |
| 25 | 1,000 | not run | not run | 0.67 |
| 128 | 150 | 2.4 | 0.83 | 7.7 |
| 500 | 1,000 | not run | 0.71 | 6.0 |

Options 2 and 3 kept the store busy in every row: they took 60 to 61.4 s.

The guess was that TCP's halving would do. It lost because a worker is short-lived: on its way down from 64 each client
spends more than a hundred refusals, and it wanted only 70 reads.

Option 2 won this table, and then failed in the whole system. With `--slow-down 50%`, which refuses at random whatever the
load, `simulate --size 100GB` took 14,500 s. A law that is steady when a third of reads are refused sinks to its floor when half
always are. One client cannot tell the two kinds of refusal apart, since its own slowing changes neither.

## The choice

Option 3. At 50% random refusals one client reads 800 objects in 26 s. It keeps refusals below reads only while there is at most
about one client for each 40 reads a second. Holding back the others is left to the scheduler's admission, which sees all workers
and can tell a limit on reads from random refusals, because those strike writes too.

The driver's floor is 32: its reads are how the scheduler learns anything.

## Fewer refusals when many workers start together

On 128 real workers, a store that served a tenth of the calm job's reads refused 40,568 for 15,058 that it served. A worker at the
floor of its window still tries about six times a second, and a hundred of them start before anyone knows the rate. Two levers lie
with the client.

**Pacing later tries too** (2417c4b, kept). A merger is told a rate, but only first tries kept to it. Simulated, this brought the
refusals for each read from about 2 to 1.5.

**Longer pauses after a refusal** (not kept; the builds were not committed). Simulated, with later tries paced, two seeds each:

| longest pause of a refused read | 1 GB at 12 reads a second: refusals | worker seconds | 100 GB with half refused at random, seconds |
| --- | --- | --- | --- |
| **1 s** | 19,989, 23,276 | 9,577, 10,790 | 85, 76 |
| 1 s for each 4 refusals of the client in a row, up to 4 s | 18,312, 17,927 | 11,123, 11,200 | 87, 72 |
| the same for each refusal | 14,131, 13,272 | 10,351, 10,084 | 102, 93 |
| the same, up to 12 s | 13,618, 23,914 | 11,943, 16,829 | not run |
| always up to 4 s, on a build a few commits older | 13,385 (median of five) | not noted | 146 (one seed) |

The guess was that a long series of refusals would tell overload from chance, and so allow long pauses only where they help. It does
tell them apart, but by then most refusals have been made: a read's first five tries come within 1.5 s. Every setting that cut refusals
by a third made a store with random refusals a fifth slower or worse. Refusals are free and time is not, so the pause stays at 1 s.
