# Many TLS streams on a slow link

## The problem

`benches/two_thousand.py --tls` took 177 to 194 s, where its links need 57. The goal was 115. Each merger has dozens of streams on 128 KiB/s, and they take
turns. Two things went wrong:

- A worker reported only the bytes that it had decrypted. A TLS record cannot be read until it is whole, so for seconds a healthy merger showed no
  progress, raised its flag, and was replaced.
- A new connection needs a turn for its handshake, and another for its answer. Its read was given up after 2 s, and the next try started at the back again.
  Where that happened several times, sound runs were audited and made again.

## The changes

1. **A running worker reports what has arrived on its sockets** (7cfb40c8), less what it has read aside. Its last report still says what it read, which the bill uses.
2. **A silent read is kept for up to four times its limit while the link is crowded** (f0b50a73): the other sockets have received at least one record in that
   limit, and under 256. With less, the link is idle. With more, every connection has had its turn. In both cases a dead read is given up as soon as before.
   The two bounds are reasoned, and were not varied.

## Each by itself

Measured once each, on a machine with a load of 100 to 200: `--tls --workers 100 --size 250MB --seed 11`. The first row is a release build, and the others are debug builds.
Two passes force a fan-in of about 200, which is far worse than any plan that is chosen.

| | passes | seconds | dollars | reads | flags | replaced as slow | audits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 73652c9e | 2 | 328 | 0.080 | 94,497 | 14 | 39 | 7 |
| the first change | 2 | 188 | 0.068 | 80,229 | 3 | 20 | 4 |
| both | 2 | **161** | 0.047 | 44,092 | 3 | 8 | 0 |
| 73652c9e | 3 | 121 | 0.044 | 15,416 | 13 | 14 | 0 |
| both | 3 | 118 | 0.043 | 15,002 | 2 | 2 | 0 |

The second change was not run without the first.

## On 2,000 workers

Measured on 32 idle cores, alternately, with new seeds and every result verified: f3e2c04f, and the same with both changes.

| | seconds | dollars | thousands of reads | replaced as slow | middle merges | workers' CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| before | 174, 175, 177 | 0.97, 0.95, 0.97 | 600, 584, 598 | 245, 321, 271 | 3,213; 3,176; 3,394 | 1,814; 1,549; 1,587 |
| after | **179, 167, 169** | 0.90, 0.90, 0.89 | 510, 515, 511 | 88, 108, 95 | 2,239; 2,284; 2,277 | 1,477; 1,455; 1,440 |

The job is 7% cheaper. Its median is 5 s shorter, but one run was the slowest of all six. **The goal is missed.** The guess had been that the needless replacements
set the time. They mostly ran in slots that were idle anyway.

| seconds of the run of 169 | go to |
| --- | --- |
| 33 | the sort, up to the first merge; its links need 19 |
| 61 | the middle pass. Half its mergers have ended at 81 s, and the last sorter ends at 56 |
| 6 | digests and cuts |
| 65 | the last pass. Half its mergers take 48 s, and their links need 38 with the read-back |
| 5 | reading the parts of killed workers, and the commit |

## Copying small parts

[The store's copies](the-store-checks-its-parts.md) at first did not shorten this last pass. Its parts have about 280 kB, and those under 1 MiB were read back. That bound suits 75 MiB/s,
but here a read takes 2 s. It is now a time on the planned link (49e6cd6a). With `--tls --workers 150 --size 375MB --seed 11`, once each on a busy machine:

| bound | measured | simulated | half the last mergers take | bytes read, over those needed | dollars |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 123 s | 115 s | 47 s | 1.46 | 0.070 |
| **13 ms of the link** | **98 s** | 94 s | 30 s | 1.11 | 0.070 |

## A merge that downloads before it uploads

At 4d13f5b1 the whole job took 158.6 s and $0.99 (measured once, on 32 idle cores). A merger took 36 to 38 s for 19 s of link, so its two directions hardly overlapped.
It has 64 sources of 39 kB. Each connection takes in about 27 kB unasked: a TLS record, and what two sockets and a turn of the link hold.

Three cures were built. Their switches are in "Read many short ranges in two legs on a very slow link". Measured with debug builds under a load of 140 to 220, on seeds 1 and 2:
`--tls --workers 32 --size 80MB --passes 2`, with `X_PLAN=64/64,4400,361000,3`, which gives that merge.

| | the median span, in seconds | the longest | reads |
| --- | --- | --- | --- |
| as it was | 39.7, 38.9 | 42.7, 42.1 | 4,908; 4,061 |
| a *valve*: a socket is read only while the merge waits for it (`X_VALVE`) | 39.6, 39.2 | 42.2, 42.3 | 4,842; 4,079 |
| *few sips* while sources open, unless the store holds them up (`X_SIPS`) | 38.3, 38.9 | 46.8, 41.8 | 4,970; 4,075 |
| both | 38.1, 37.8 | 40.7, 39.7 | 4,793; 4,044 |
| **few sips, and two *legs*: a first request ends at the span's middle cut** (`X_LEGS`) | **34.3, 34.6** | 36.9, 36.3 | 6,860; 6,070 |
| all three | 34.7, 34.8 | 38.7, 37.3 | 6,926; 6,081 |

I expected 4 s of the valve. It is deleted. Legs cost a read for each source, so only a span that takes a quarter of a second for each has them. On Lambda none does.
The simulator has neither the TLS records nor the legs. [Legs of two cells](the-passes-tails.md#legs) have since saved 3 s more, for as many reads again.

## Connections of 40 MiB/s

10 TB of clicks under `--kill 1% --slow 1%`, simulated with one seed. The goal was 185 s and $5.00.

| build | `--round-trip` | `--stream-rate` | files | seconds | dollars |
| --- | --- | --- | --- | --- | --- |
| 73652c9e | | | 94 MB | 210 | 5.07 |
| | 2ms | | 94 MB | 210 | 5.07 |
| | | 40MiB | 94 MB | 261 | 5.76 |
| | 2ms | 40MiB | 94 MB | 259 | 5.77 |
| 523c356f, with copies | | | 120 MB | 180 | 5.23 |
| | 2ms | 40MiB | 120 MB | **185** | 5.36 |
| | 2ms | 40MiB | `--file-size 80MB` | 178 | 5.78 |
| | 2ms | 40MiB | `--file-size 65MB` | 184 | 5.87 |

The guess was too small a window, or too few streams. But the round trip costs nothing, and nearly all the loss lay in the last pass, which took 146 s. There a part held its
memory while it went up on one connection and came back on one. The copies ended that, so nothing more was built. Smaller files, of which more can upload at once,
gain up to 7 s for $0.42, and were not made the default.

On real processes, four workers with TLS and Lambda's share of a processor sorted 5 GB of clicks in three passes. With both limits that took 40.4 s, where the links need 36.3 (measured once, at 49e6cd6a).
