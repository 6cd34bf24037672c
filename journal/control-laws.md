# Control laws for the exchange

Figures are simulated unless marked, with 1% of workers killed and 1% slow. The planner is never told the store's true rate.

## The problem

At 11ae44f mergers started at a pace that came from the planner's constant of 5,500 reads a second. With 2,500 to be had, 10 TB
failed after 1,342 s. Every merger got some of its openings and none got all, the open streams were closed as idle, the mergers
looked slow, and their copies needed openings too. Nothing closed the loop.

## The laws that were built

| commit | law | why it went |
| --- | --- | --- |
| 4d11253 | A window of opening reads, which workers' records acknowledge. | It sent a whole round trip's openings in one burst, and refusals at random shrank it to nothing. |
| 6cdaaed | Pacing at a rate that refusals set, and the window as a backstop. | Workers that meet no refusal report first, so short rounds flattered the store. |
| 58975c7 | Cut to what was delivered, as TCP Westwood does, with slow start for the window. | It overshot and then cut too deep, and could sink to its floor: see below. |
| c6bf885 | Acknowledge reads as they are served, bound a cut by the share refused, and double the rise only after a clean round. | Kept. |
| 13f785a | Also rise after any clean round while below the assumed rate. | Kept. |

To compare them on equal terms, each part was switched off in a build of a083744 that was not committed. 1 TB, two seeds; the
rival takes 4,500 reads a second for 15 s in each 30:

| law | calm, s | 1,000 reads a second, s | its 503s | rival, s |
| --- | --- | --- | --- | --- |
| **pacing, window and cuts to what was delivered** | 64, 64 | 136, 142 | 70,000 | 92, 106 |
| no pacing | 64, 65 | 134, 136 | 76,000 | 103, 107 |
| no window | 64, 67 | 149, 165 | 113,000 | 139, 151 |
| halve the rate at each cut, as TCP Reno does | 73, 77 | 168, 169 | 64,000 | 160, 174 |
| a fixed rate, and the window | 64, 66 | 145, 157 | 170,000 | 100, 105 |
| a fixed rate alone, as at 11ae44f | 66, 66 | 217, 219 | 731,000 | 104, 110 |

The window does most of the work, because it acts before any refusal is reported. Halving loses everywhere: a refused read comes
back by itself, so a deep cut only leaves the store idle. We expected pacing to matter, and here it does not, once the window
follows the rate. It stays because the same rate sizes spans and paces a lone opener on a very slow store. Taking it out is the
first simplification to try.

Gentler steps, on 10 TB (means of two seeds, just before c6bf885):

| setting | calm | 2,500 a second | 1,000 a second |
| --- | --- | --- | --- |
| 58975c7 (one seed) | 279 | 377 | 599 |
| acknowledged as served; spans planned from the average delivered | 275 | 353 | 563 |
| also cut by a tenth of the refused share and not a quarter; 20% tolerated | 274 | 343 | 531 |
| **the same with 10% tolerated** | 271 | 344 | 524 |

## Three ways in which it fooled itself

- **Nothing delivered yet.** Two workers with 695 sources each had acknowledged nothing when 16% of their reads were reported
  refused. The rate was cut to what had been delivered, which was 0, and so to its floor of 10. A job of 125 s took 651. The sweep
  of random jobs found it; no row of the tables did.
- **Expected reads passed for delivered ones.** With a million files and 1,000 reads a second, starved sorters had not reported yet.
  The store seemed to keep up while refusing 80%, so the refusals were taken for random ones and all 2,000 workers were let in.
  Counting only reported reads took the bill from $34 to $18, at the same 1,600 s.
- **Waiting for deliveries to catch up.** They are averaged over two rounds, so every second rise was skipped. After a rival left,
  recovery took 17 and 25 s. Now the rate is back at 90% in 6 to 11 s, and deliveries at 80% in 9 to 14 s.

## Rules that were dropped or not taken

| rule | with | without |
| --- | --- | --- |
| Stop every second starved sorter (f474d89, removed in 19bb323): 1 TB in files of 1 MB at 600 a second | 2,081 s, $6.26 | 1,992 s, $5.22 |
| the same: a million files | 423 s | 416 s |
| Learn a merger's reopenings from its peers: 1 GB at 19 a second | 748, 817 s | 757, 761 s |
| Steal by the victim's own speed: mean share of their limit for 27 late jobs of the sweep | 1.067 | 1.063 |

## Writes

Writes are not paced. On a store with a few hundred a second, workers' records took half of them. The period of records is now
divided by the square of the share of writes served. The same 27 late jobs took 1.106 of their limit without that, 1.084 with the
share itself and 1.067 with its square.

## What remains

At a tenth of the rate that a small job uses, there are still two to three refusals for each read served. The first pass starts
before anyone knows the rate, and a worker keeps at least four reads in flight ([one client's window](read-window.md)).

## The outcome

At d42d35d, the worst of ten seeds of 10 TB:

| | 11ae44f | aim | now |
| --- | --- | --- | --- |
| calm | 271 s | no slower | 267 s |
| 4,000 reads a second | 395 s | 330 s | 301 s |
| 2,500 | fails | 450 s | 375 s |
| 1,000 | fails | 900 s | 709 s |
| a million files | 1,873 s | 450 s | 430 s |
| `--latency 100ms` | 350 s | 1.15 × calm | 1.07 |
| `--idle-timeout 5s --keys few` | 404 s | 1.15 × calm | 1.00 |
| `--vanish 1%`; `--pause 1%` | 331 s; 313 s | 1.12 × calm | 1.07; 1.06 |
| 100 TB on a shared link, one seed | no answer | 1.25 × its floor | 1.08 |

The sweep's aim, that no job is late, was missed. At c6bf885 all 500 jobs finished and 27 were late, the worst by 65%. At d42d35d only
seeds 0 to 99 and 350 to 499 were run to the end: 4 of those 250 were late, by at most 5%. An unfinished run of seeds 100 to 199 showed
4 more, by at most 9%.
