# Unequal runs, and the edges of spans

## The problem

With several functions all sorters start together, and so they end together. Each then finishes and uploads a last run while its download link is idle, and all merges
open their sources at once. For clicks the median merger began 2.6 s after the median sorter had ended. Larger runs save requests, but made both waits longer.

## What was built

- **A contour for the splits.** A sorter's last split is as little as 0.4 of the others, and later sorters get a few percent more than early ones. It is used only where every span will be exactly one
  sorter's share. If spans turn out otherwise, the splits are merely unequal.
- **Edges.** The scheduler counted one whole cell for a span's first download and last upload. A packed run leaves in a quarter of that, so sorters seemed to end 5 s later than they did,
  and the first mergers got 5 s too much work. The plan now says how each pass's spans start and end. A trial also expects the first cells at the speed of making them, so more slow workers of the last pass raise their flags.
- **A late repair is expected by its chance,** which is small for a batch of 15 sorters.
- **A span's last part is copied in up to eight pieces,** side by side, and their CRCs are joined. The worker waited 2 s for that one copy.

## Each lever alone

Simulated at "Plan larger cells and unequal runs, with a switch for each lever", with seeds 0 and 1. The job is half the main one, with a driver near the store:
`--size 5TB --keys clickstream --concurrency 1000 --scratch-buckets 8 --kill 1% --slow 1% --client-link unlimited --client-round-trip 1ms`.
The planner plans anew under each switch. The commit of that day varied by 7 s, so the times are of the last pass's first spans.

| | switch | the median span ends | the last | dollars |
| --- | --- | --- | --- | --- |
| **all levers** | | 160.4, 159.6 | 163.8, 162.7 | 2.27, 2.25 |
| equal splits | `X_EVEN=1` | 161.3, 161.4 | 164.4, 164.4 | 2.32, 2.33 |
| whole cells for edges | `X_NOEDGE=1` | 163.0, 161.7 | 166.3, 163.9 | 2.28, 2.25 |
| a late repair in every batch | `X_FAULT=9` | 160.5, 159.9 | 163.7, 162.9 | 2.27, 2.25 |
| the last part in one copy | `X_WHOLE=1` | 161.5, 161.7 | 162.8, 163.6 | 2.28, 2.28 |

The chance of a repair gains no more than the noise. Pieces move the median span, but not the last one, which has usually met a stalled upload and sent a part twice.

## On real processes

Measured on the stand-in with TLS and links of 75 MiB/s, alternately, on new clicks each time. Every result was verified.

| | without | with |
| --- | --- | --- |
| a small last split: one sorter of 640 MiB under `--limit-cpu`, 1.5 GB in three runs (`X_SORT=640 X_RUNG=2`, with and without `X_EVEN`) | 22.2, 22.3, 22.2 s | 21.3, 21.4, 20.7 s |
| a copy in pieces: 170 MB with `--passes 1`, against 2133117a | 7.4, 7.7, 7.5 s | 6.0, 6.0, 5.9 s |

That sorter peaked at 292 MiB, and the merger of its parts of 170 MB at 477 of 512. The rise of the shares and the edges act only in a large fleet, and have been seen only in the simulator.

## What failed

- The contour alone gained nothing: 168.9 s against 168.5. Its larger runs made the scheduler's error about edges larger. That is how the error was found.
- Edges first rested on the guessed link and processor. On a link of 10 MiB/s, healthy sorters then seemed overdue, which a test of the simulator caught. No edge is now shorter than on a very slow link.
- Keeping fewer slots for groups that are awaited (`X_AWAIT=0.3`) changed nothing.
- Random records get no contour, since their runs already fill the sorters. Allowing a tenth more (`X_OVER=1.1`) showed no clear gain.

## The last pass by key range (reasoned, not built)

It was hoped to save up to 8 s. But the middle pass's spans cover all key ranges at once and end together, and each group divides its range otherwise. So almost every range
waits for some group's last cells. From the median merger's end to the first of the last pass is now 2.5 to 3.5 s.
