# A partition's folder that lacked a part was sorted without it

- **Found by:** an independent tester (a model).
- **How it showed:** `sort r/p=0` and `append r/p=0` gave about 7,020 of 10,000 rows with exit 0, and `verify --input` agreed.
- **Cause:** The parts that were there were compared with the manifest above them, but nothing asked for the others. Links to such a folder, or to a part in it, were not traced to the manifest at all.
- **Fix:** One search finds a part's result, by its given name and by its real one. A folder of a result, named or linked, must hold all that the manifest lists below it, unless a pattern leaves that out.
- **Wrong guess:** I first took the end that a link's path shares with the manifest's name to show which folder was linked. A link `in/p=0` to `r/p=0` would then have demanded every partition.
- **Missed at first:** A second tester linked a partition that had lost its only part, so that none led to the manifest. Links with no file behind them are now traced too.
- **Test:** `a_partition_that_lacks_a_part_is_refused` and the three after it, in `crates/cli/tests/jobs/pieces_of_results.rs`.
- **Cost:** Reasoned: one more walk through a local INPUT. The manifest was read already.
