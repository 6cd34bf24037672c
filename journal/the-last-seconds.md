# The last seconds of the last pass

All figures are simulated, for clicks with `--kill 1% --slow 1%` and a cloud driver. The switches are in "Try horizons in whole cells, and earlier copies of slow mergers, each with a switch".

## The problem

At 10 TB the median merger of the last pass ended at 163.6 s, and the manifest came at 168.8 s. At 100 GB, 99 in 100 had ended by 9.7 s, and it came at 14.9 s. The logs showed three causes.

- **All copies went to one scratch bucket.** 2,000 spans end together, each with four pieces to copy. The bucket refused 223, and each of those parts was read back, which takes 2.3 s.
- **The odd cells went to those who started last.** A horizon that is worth 29.4 cells rounds down to 29. It rose as the slots filled, so mergers that began 2 s late got 30.
- **A merger with slow uploads was never overdue.** It has soon read all of a short span, and each record that showed one more cell put its expected end off.

## Each change

| | 10 TB, seeds 0 to 4 | 100 GB, seeds 0 to 9: mean; worst |
| --- | --- | --- |
| before | 168.8 (seed 0) | 12.8; 15.3 |
| copies spread over the buckets | 167.7, 167.9, 167.6, 167.7, 166.5 | 12.8; 15.3 |
| and a horizon in whole cells (`X_WHOLE`) | 167.3 (seed 0) | |
| or progress is no excuse until half is stored (`X_HALF`) | | 12.1; 14.9 |
| **all three** | 167.3, 166.1, 170.0, 166.3, 165.0 | 11.9; 14.9 |

None changes the cost by a cent. With the first two, 99 mergers in 100 end within 0.9 s of the median, where that was 4.2 s.

## Wrong guesses, and what is left

- I took the refused copies for the cause at 100 GB too, since refusals stop speculation. Removing them changed nothing there.
- The third rule first counted from the invocation. On a laptop with 1 Mbit/s it then copied workers that were still waiting on the link.
- In seed 2 both workers of one cut were late, which cost 3 s. A kill in a span's last cell costs up to 5 s, since its part is made and then sent with no overlap.
  Those two now set the worst seed. A backup of last cells would need slots that the quota lacks (reasoned, not built).

## Against the aims

At 74d07432, the worst of 10 seeds, with the mean where it was kept.

| job | aim | result | the rest goes to |
| --- | --- | --- | --- |
| clicks | 167 s, $4.50 | 169 s, $4.62 | a late cut or a late kill; $0.34 of copies |
| random records | 218 s, $5.60 | 221 s, $5.81 | the same, and 3 s in which the last pass's openings are paced |
| a zstd result | 124 s, $4.50 | 121 s, $4.85 | [smaller parts, chosen for speed](where-the-cents-go.md) |
| 40 MiB/s streams | 185 s, $5.00 | 192 s (186), $4.96 | mergers of 512 MiB, whose last pass takes 81 s for 67; in the worst seed, sorters that were repaired late |
| a shared link | 225 s, $5.30 | 229 s, $5.80 | workers that are sized for two links |
| no scratch buckets | 212 s, $4.70 | 214 s, $5.01, at 3eaa649e | both merges' openings on one bucket |
| four jobs | 660 s | 690 s | each job's own 24 s above its floor, since they take turns (arithmetic) |
| 1 TB | 28 s, $1 | 28.8 s (27.9), $1.04 | the barriers |
| 100 GB | 12 s, $0.25 | 13.9 s (12.2), $0.30 | one late worker |

With no scratch buckets, seed 0 of random records reported 306 s, though its log has the manifest stored at 274 s. The clean-up's deletions had kept the driver's bulletin out for 7 s,
and the standby reported the moment at which it found the result. The bulletin now carries the manifest's time. That took the worst seed of clicks from 228 to 214 s, which is a truer report and no gain.

## The first round on one bucket

Random records there took 273.6, 272.4 and 291.9 s on seeds 0 to 2, against a worst of 269 s and $7.85 at c7bf1bab. The sorters start together, and 70 to 80% of their first reads are refused.
Above 75% that counted as overload, and the rate fell to what the first nine seconds had delivered, 2,282 a second. The first mergers' spans were cut for so slow a store, and 216 had to be split later.

A long first round now shows no overload. Excusing every first round broke the test of a store that is overloaded at once. Seeds 0 and 1 are as before, and seed 2 takes 274.4 s. Nine of ten take 270.8 to 275.6 s for $6.63. Seed 5 takes 282.8 s, since a last cut was late by 7 s.

## The last four seconds

In ten seeds of clicks, 99 mergers in 100 have ended by about 164.5 s, and the manifest comes at 166.9 to 168.9 s. The last worker is of one of two kinds.

| the last worker | its delay | a lever (reasoned, not built) |
| --- | --- | --- |
| repairs a kill in a span's last cell | 5 s, of which 2 make the part on a worker of 512 MiB | a worker of 2 GiB for such repairs: 1.4 s |
| met one slow request, by its counts and times a copy | 2.2 or 3.8 s, in which parts are read back | a second copy, in pieces: 1.5 to 3 s |

Together they would leave the worst seed at about 167.5 s, which is a gain too small to show on real processes. I first blamed refused writes, but a trace had none in that pass.
