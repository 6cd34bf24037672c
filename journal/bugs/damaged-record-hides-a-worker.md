# A damaged record hides a killed driver's worker from its successor (open)

- **Found by:** the simulator (`plain` history 5800077514). The code of 0.5.0 fails it too.
- **How it showed (simulated):** Two workers ran under `--workers 1`. The result was right.
- **Cause:** Three faults met. A driver's saves of its session hung, it was killed, and the store damaged its worker's record just as the next driver read it.
  A successor knows a worker by a session that lists it, or by its record. It reads the records when it takes over, and passes over one that cannot be read.
  The worker's next record was sound, but came too late.
- **Why it is left (reasoned, nothing was built):** A row of the table of attempts needs the worker's launch, which only the damaged record holds. Holding a slot with no launch takes a new kind of row,
  in the bill and in the stored session too. And every damaged record of a worker that has long ended would then cost a resume a slot for a minute.
  The limit would still not be hard, since [a worker with no record yet](worker-unknown-to-the-next-driver.md) passes it too.
- **Tests:** `workers_whose_records_are_damaged_count_against_the_next_drivers_limit` in `crates/sim/src/laptop/tests/limit.rs` is expected to fail.
  `a_history_that_exceeds_the_limit_on_workers_breaks_nothing_else` in `crates/sim/tests/histories.rs` replays the history, which may fail in this way only.
- **Wrong guess:** that the record was sealed wrongly, since it failed its checksum at two different moments. The trace shows that the store had damaged both versions.
