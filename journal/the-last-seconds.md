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
