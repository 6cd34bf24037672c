# A driver with no worker of its own did not notice `cancel`

**Found by** an independent tester (a model).

**How it showed.** Ctrl-C, the same command, and then `cancel`: the resume showed progress for up to a minute, or failed with a resumable `outage`. So did a sort that
waited for a full quota.

**Cause.** The driver learnt of an outcome only from a worker's reply, or while it waited in the queue. Adopted workers send it no reply.

**Fix.** The driver reads the outcome every 2 s whenever no worker is at work whose reply can come.

**Test.** `a_resume_that_has_no_worker_of_its_own_notices_a_cancel` in `crates/cli/tests/jobs/patience.rs`.

**Cost (reasoned).** One read every 2 s in that state.
