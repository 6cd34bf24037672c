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
