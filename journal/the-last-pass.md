# Keeping the last pass's links full

## The problem

100 GB of clicks on 40 workers and 50 machines had a last merge of 51 to 60 s, where its links need 32 (measured, 0e7f4d76). Of its slots' time, 17 to 21% came after the workers' last bytes,
and 4 to 6% was put down to a store that refused or failed. That job's files have one piece, of about 60 MB. Its logs were not kept, so the causes below were found on one machine.

| cause | how it showed |
| --- | --- |
| A last file was copied in the ranges that suit 80 MB/s. | Those machines copied at 24 MB/s. Two ranges then take 1.3 s, and the files before the last take longer still. |
| A copy that had run for seconds got a new head start of 1.1 s over a read, once its worker waited. | Reading the code. |
| A part kept its place among the three uploads until it was complete. | A trace showed the link idle while all three waited for completions (measured). |
| A part counted only once it was checked. | The driver saw a worker several cells behind its link, and the worker planned copies for time that it no longer had. |
| **A merger took its first second for its pace.** | On a busy machine 13 of 24 last mergers yielded as starved, 1.12 to 1.37 times behind, and each lost 4 s. Those that stayed used 63 to 72% of their share (measured). The likely cause is new memory. |
| Nothing failed. | A worker counts as held up while an answer to an upload is late, and while it waits for a slow check. The table took both for failures in mid-span. It now has rows for last uploads, checks and records, and counts failed requests. |

An upload of 1.9 s is no sign of trouble: three share a link that needs 0.8 s for each.

## The rules

1. A part leaves its place once the store has taken its bytes, and counts as sent. Three more may wait for their completions. They keep their memory, which the pool bounds as before.
2. A copy is planned by the cells that are still unsent.
3. The last copies get more ranges by the root of how slow copies have been: up to 24, and none under 8 MB.
4. A copy's head start counts from its own start, if that ends sooner.
5. A worker yields after its first second only if it is 1.5 times behind. Otherwise it is judged over the next two.

No check has gone.

## Figures

The commit "Experiment: switches for the last pass's uploads and checks" has a switch for each of rules 1 to 4. It lets six parts wait where three do now, and has up to 31 ranges.

`simulate --size 100GB --workers 40 --passes 3 --keys clickstream --kill 1% --slow 1%`. These are seconds from the last merge's start to the manifest, as the mean of 12 seeds (simulated). Each row adds to the one above. Seeds differ by 1 to 3 s.

| | even | slow copies | uneven | tight | stalling copies | late answers |
| --- | --- | --- | --- | --- | --- | --- |
| before | 35.1 | 36.7 | 41.7 | 42.8 | 41.3 | 52.8 |
| rule 1 (`X_SENT`, `X_PLACE`) | 35.2 | 36.4 | 42.3 | 41.7 | 39.1 | 51.4 |
| rule 3 (`X_RANGES`) | 35.2 | 35.6 | 41.3 | | | |
| rule 2 (`X_SPARE`) | 35.2 | 35.6 | 40.2 | 40.6 | 39.8 | 50.6 |
| **rule 4 (`X_HEAD`)** | **35.2** | **35.6** | **40.6** | **40.6** | **38.3** | **50.9** |
| reads race from the last send on (`X_HURRY`); not kept | 35.2 | 35.6 | 40.6 | 40.4 | 38.7 | 50.8 |
| cents, before; after | 8.89; 8.89 | 9.03; 9.04 | 9.54; 9.54 | 9.51; 9.53 | 9.55; 9.31 | 9.88; 9.98 |

| store | options |
| --- | --- |
| slow copies | `--copy-rate 25MB` |
| uneven | `--servers 50 --server-rate 500MB --slowest-server 30% --copy-rate 30MB` |
| tight | `--servers 50 --server-rate 330MB --slowest-server 50% --copy-rate 50MB` |
| stalling copies | `--copy-rate 30MB --stall 15% --stall-time 8s --fault-keys copies` |
| late answers | `--slow-ack 40% --stall-time 1500ms --fault-keys part- --copy-rate 25MB` |

With 200 GB, whose files are streamed, and `--copy-rate 15MB`, rule 3 alone makes 83.8 s into 77.6 (six seeds). On the uneven store rules 2 to 4 gain nothing there: 105 and 106 s.
The rules as they are take 34.9 s on the even store, 35.5 with slow copies, 38.8 with stalling ones, and 79.3 for those 200 GB (six seeds).

On real processes: 7.5 GB on three workers, with `--tls --limit-cpu --copy-rate 30MB --servers 4 --server-rate 400MB --slowest-server 50% --fault-keys sorted/part-`. Both builds ran at once, on new data each time, and every result was verified (measured).

| | the last merge, s | a long span's wait after its last byte, s |
| --- | --- | --- |
| before | 46.2, 45.3, 43.2, 44.3 | 2.2, 1.6, 1.6, 1.4 |
| rules 1 to 4 | 36.7, 47.1, 46.8, 42.2 | 1.1, 1.0, 1.6, 2.4 |

**That shows no sure gain.** The machine was full of other work, the slowest server was nearly full, and mergers yielded in seven of the eight runs. A fifth pair was lost to a full disk.
Rule 5 came from those logs, and has not been timed. The simulator's workers have no slow first second.

## What stands in the way

- **On an even store little is left for a worker to gain.** At 10 TB a last merger loses 2.6 s: about half until its first cell is made, and half in its last check (simulated). 99% of them have ended at 160.7 s of 164.7, and the rest is repairs and joins. So 156 s is out of a worker's reach.
- **Large files on a slow store wait for their completions,** which took 8 to 36 s on the uneven one (simulated). The stand-in copies a file's bytes to complete it. Smaller files at a span's end would shorten that (reasoned, not built).
- A late check of a large file reads all of it, where only some ranges lag.
- A worker that yields replies only after its checks, which took 2 of its 4 s.
- A driver's patience starts again when it hears of a part, which is only after its check. On a store that is 12 s late that was 53 s after the part was stored, and one simulated job passed its patience by 2.5 s more than its test allows.
  That was with rules 1 to 4 on an earlier commit. The test passes now, but **the cause is not mended.**
- Aborting the copies' upload beside the last record would save one round trip of three (reasoned, not built).

## Wrong guesses

- That the fifth which is lost on many machines would show on one. Here the wait after the last byte was 4 to 11%. Those machines sync each byte of a result three times, and no run here had a disk.
- That freeing the place would fill the link when answers are late. It gains 1.4 s of the 18 that those cost, since a late answer to the send still holds the place, and every wait holds the memory.
