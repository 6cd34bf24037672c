# Slow or busy drivers displaced each other without end

- **Found by:** independent testers (models).
- **How it showed:** With writes that took 10 s, with lost replies, or with a table of 1,500 columns, a sort that a laptop finished never began or
  never ended.
- **Cause:** The bulletin waited for the events and for the work's thread. The standby's 7 s did not grow with slow writes. A write whose reply was
  lost was made again for ever, and a driver's end waited for its log.
- **Fix:** The bulletin has a task of its own. Every silence is stretched by how slow the driver's writes, or the standby's own, have been. A write
  that is found stored counts, and the end waits 5 s at most for other records.
- **Test:** Those in `crates/sim/src/laptop/relay_tests/slowness.rs`, and `a_driver_that_is_computing_keeps_rewriting_its_bulletin`.
- **Cost:** On a slow store a dead driver is replaced later. One whose work hangs, while its process lives, keeps the duty until its time limit.
