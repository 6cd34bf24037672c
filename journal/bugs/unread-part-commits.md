# A part that nobody had read back was committed

- **Found by:** an independent tester (a model). The case of a killed worker was a known issue.
- **How it showed:** With one part stored with a flipped bit, and no worker killed, `sort` exited 0 and the listed part had that bit.
- **Cause:** A worker reads a part ten times before it calls it damaged, so the one that had found damage looked slow and was replaced. The driver then saw the part listed. With no receipt, the tally accepted its label and the store's CRC, which say only what the store received.
- **Fix:** A receipt means that somebody has read the part back, and the driver has one for each part before it tallies. Workers read those that lack one, side by side, unless they are under 64 KiB in all. A worker whose write came second gives a receipt too. A part that is made again loses its receipt, since it may get the same ETag.
- **A way not taken:** Writing the part again at the first bad reading. On a path that misreads, that would write over parts that are sound, and perhaps committed.
- **Wrong guess:** At first the driver read up to 5 MB itself, which broke the promise that records stay off the laptop. Then each part had a worker of its own, and in billed history 921002446 four of 20 froze as the job ended, which put its bill 6% low. A worker now has at least 2 s of reading.
- **The same elsewhere:** As a second tester showed too, a resume could find the first writer's receipt for a part that had been made again, and `clean` and `cancel` went by its label. They now read each part for which the job's attempts show a repair, or a second start.
- **Test:** `a_part_that_is_kept_damaged_and_was_never_read_back_is_not_committed` and `a_part_that_was_made_again_is_read_again` in `crates/cli/tests/jobs/read_back.rs`.
- **Cost:** Nothing without faults. With them, one round of invocations before the tally, which needs a free slot. Simulated, for 10 TB with 1% of workers killed and 1% slow: 114 of 111,119 parts, in 1.6 s.
