# A driver deleted the only trace of a frozen worker, and its successor passed `--workers`

- **Found by:** the simulator (`garbled` history 5500002214), in 1 of 10,000 histories of that family.
- **How it showed (simulated):** A driver's first save of its session hung. It replaced a frozen worker, deleted that worker's record, and was killed.
  The next driver filled `--workers` beside the worker. With all workers frozen, 16 ran where 8 were allowed.
- **Cause:** A successor knows a worker by its record or by a session that lists it. The record was deleted whether or not such a session had been stored.
- **Fix:** The record of a worker that had no news at its last check is deleted after the next save of the session, unless it is a last record by then.
  If that save fails, the worker is stopped when it is next heard of.
- **Test:** `frozen_workers_that_a_killed_driver_has_replaced_count_against_the_next_drivers_limit` and `frozen_workers_are_stopped_once_a_session_lists_them` in `crates/sim/src/laptop/tests/limit.rs`.
- **Cost (reasoned):** One read for each such worker. It is stopped about 2 s later, or as much later as saves hang. Its cells are handed out as early as before.
- **Not changed (reasoned):** A repair that this driver started is stopped at once, since it writes over objects. So is every worker at the cost limit, and one that has just been heard of.
  If such a worker is frozen and its driver is killed before a save lists it, the next driver does not know of it.
- **Wrong guess:** that this was [the worker with no record yet](worker-unknown-to-the-next-driver.md). The history has one of those too, but the judge does not count it.
