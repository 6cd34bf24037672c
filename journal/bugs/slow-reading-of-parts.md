# On a slow link, the workers never got through the parts that had no receipt

- **Found by:** an independent tester (a model), in the fix of [bug-unread-part-commits.md](unread-part-commits.md).
- **How it showed:** With the workers' records gone, and links over ten times slower than assumed, every resume ended with "16 workers failed at the same piece of work", though all parts were stored.
- **Cause:** A worker's share was sized by the assumed link, and it reported only once it had read all of it.
- **Fix:** A worker reports on what it has read after a third of its time limit, or after its first part if that takes longer. The driver hands out the rest in another round.
- **Test:** `a_worker_that_cannot_read_all_its_parts_in_time_reports_on_some` in `crates/engine/src/worker/invocation/tests.rs`. For the driver's rounds, `parts_that_are_slow_to_read_are_all_read_in_rounds` in `crates/cli/tests/jobs/read_back.rs`, which was seen to fail with one round.
- **Cost:** Reasoned: up to two downloads are dropped at the end of such a round.
