# A worker keeps to its own allowance

## The problem

At fb35f82 `--max-cost` was checked when a worker was launched, from a forecast. An outside check measured jobs at 1.2 to 3 times
their limit, and 2.3 times on links that were slower than assumed. A worker cannot be cancelled, and deleting its record stops it only
while the driver lives and the store answers.

## Options

| option | why not, or why |
| --- | --- |
| a larger margin at launch | No margin holds: a store that hangs keeps every worker for its patience. Reasoned, not built. |
| seconds and requests, as two limits | The driver must reserve both in full, though a worker that is slow makes no more requests. Reasoned, not built. |
| dollars, looked at on a timer | A merge starts 64 reads between two looks, which cost as much as 6 s of a 256 MiB worker. Reasoned, not built. |
| **dollars: each try is paid for before it is sent, and time and retrieved bytes are looked at ten times a second** | kept |

The check sits in the request policy's meter, which every try passes, hedges included. The simulator runs the engine's own invocation
and policy, so it has no second copy.

## Ending

A worker keeps back the price of 2 s, two writes and four reads. When the rest is spent it halts as it does at its time limit: cells that
are stored stay, an upload that has sent its last byte is waited for, and the last record is written. If the store hangs, what was kept back
runs out too. The worker then returns at once, which for the store is the same as being killed.

The first design had a new `Stop::Spent`. But a stop is named by what the driver should do, and that is the same as for `Yield`. So the report
has a flag instead.

A trap: halting abandons uploads, which then fail as refused, and a refusal stops the whole job. Once the allowance is spent, every failure
counts as that.
