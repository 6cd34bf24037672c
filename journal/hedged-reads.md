# Hedged reads

[Silent transfers](silent-transfers.md) supersedes what this says of stalled bodies.

## The problem

One request in 10,000 waits 1 to 10 s for its first byte. A merge writes nothing until every source is open, so one
such read holds up a whole worker, and a job of a million requests meets about a hundred of them.

## The options

- **Wait.** A read is tried again only when it fails, or after 30 s (`4c3626b`; `ae82b2e` was the same idea and does
  not build).
- **Hedge.** A read that has taken five times the usual, and at least 0.2 s, gets a second try beside it. At most one
  read in twenty is hedged, so that a slow store does not get twice the load (`6c69f26`).

## What was measured

A 10 GB job makes about 14,000 requests, so it meets one or two slow ones, and they are lost among its other delays.
The stand-in's `--stall` does not serve either: it stops a download in mid-body, and a hedge covers only the wait for
the first byte. So the benchmark is 1 GB in 40,000 files, which makes 50,000 requests in 20 s:
`benches/measured.py 2-tiny-files --gigabytes 1 --seed N`. The two builds ran side by side, each on its own stand-in,
while other benchmarks shared the 32 cores.

| seed | seconds, hedged | waiting | invocations, hedged | waiting | requests, hedged | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 18.9 | 19.5 | 80 | 101 | 50,020 | 54,003 |
| 2 | 21.7 | 23.5 | 85 | 104 | 50,715 | 54,764 |
| 3 | 20.2 | 20.1 | 106 | 142 | 54,797 | 60,478 |
| 4 | 19.3 | 20.5 | 108 | 120 | 54,271 | 55,413 |
| 5 | 18.4 | 22.6 | 83 | 124 | 50,456 | 57,968 |
| 6 | 21.9 | 19.7 | 92 | 127 | 52,524 | 56,672 |
| median | 19.7 | 20.3 | 89 | 122 | 51,620 | 56,043 |

## The choice

The guess was that hedging would buy time with requests. Neither half showed. The times overlap, and hedging lost two
pairs of six. But it made fewer requests and fewer invocations in every pair. The likely reason is that without it a
slow read makes a worker late, and the scheduler then copies that worker's cells, at hundreds of reads a copy.

Hedging stays, for 8% fewer requests and 27% fewer invocations here. No gain in time is claimed. A body that stalls
after its first byte is not hedged: it is reopened after 30 s, unless the scheduler has copied the cell by then.
