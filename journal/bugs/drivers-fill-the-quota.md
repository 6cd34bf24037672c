# Drivers filled the quota, and no worker ran

- **Found by:** an independent tester (a model).
- **How it showed:** Eight sorts that began together on a quota of 16 never ended.
- **Cause:** Room was judged once, by the queue, which has only jobs that have begun. Nothing gave a slot back.
- **Fix:** A relay does without its standby if earlier ones take half the quota, or if its job has had no worker for 7 s. If they take three quarters, or after 30 s with no queue, its laptop stops it and drives, and `--detach` is refused. This holds on any quota.
- **What failed:** Booking a place before the start was weighed and not built: it adds two round trips to every sort, and needs a scratch bucket.
- **Test:** `sorts_that_start_together_leave_room_for_their_workers`, `those_that_detach_together_commit_or_are_refused`, in
  `crates/sim/src/laptop/relay_tests/crowding.rs`.
- **Cost:** Such a job no longer outlives its laptop, which a note says.
