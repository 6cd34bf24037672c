# A worker that the next driver did not know of worked on beside its workers

- **Found by:** the simulator (`scattered` history 5200000087), in 2 of 20,000 histories.
- **How it showed (simulated):** A driver was killed just after it had invoked a worker, which was frozen before its first record. The next driver filled `--workers`. The worker thawed, and did its whole span beside them.
  With first records that the store holds up for 10 s, 13 ran where 8 were allowed.
- **Cause:** A successor knows the workers that the last session lists, and those that have a record when it takes over.
- **Fix, in part:** A worker whose first record is late reads the lease, and stops if another driver holds it. It does so before that record if it was frozen, and after it if 4 s have passed.
- **Test:** `workers_whose_first_records_come_after_a_takeover_stop` in `crates/sim/src/laptop/tests/limit.rs`.
- **Cost (reasoned):** One or two reads for such a worker. One that takes over 4 s to open its sources while a driver takes over is started again.

## What is left

Until it thaws, or its record is stored, the worker runs unknown. `workers_that_have_no_record_yet_count_against_the_next_drivers_limit` is expected to fail.
Two fixes were weighed, by reasoning alone:

| fix | why not |
| --- | --- |
| Store each invocation before it is made. | A write and a round trip come before every wave of workers. A driver that is killed between the two leaves slots that are held, and billed, for workers that never ran. |
| After a kill, hold every slot that is not known to be taken for a minute. | Nearly every resume of a killed driver would stand still for that long. |

Neither would make the limit hard, since a worker that is frozen for over a minute passes it too.
