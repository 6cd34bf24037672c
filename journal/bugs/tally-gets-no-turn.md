# A job that had only its tally left got no turn in the queue

**Found by** an independent tester (a model).

**How it showed.** A job of thousands of parts was stopped just before its manifest. Beside a long job that filled the quota, its resume waited in silence until that job's pass ended.

**Cause.** Only runs that move records renewed the job's ticket, so nobody made way for the worker that tallies.

**Fix.** Every run of a job takes its turn.

**Test.** `a_job_that_has_only_its_tally_left_gets_its_turn` in `crates/cli/tests/jobs/queue.rs`. The tester's case now takes 13 s (measured once), where it had taken over 45 s.

**Cost (reasoned).** A few more requests for the ticket.
