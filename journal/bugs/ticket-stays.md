# A job's ticket stayed after it, and `jobs` listed a job that had been replaced

**Found by** the project's checker, whose scenario was then made to excuse it. An independent tester (a model) found the listing.

**How it showed.** When the queue's requests took 5 s, `_queue/JOB.json` stayed after the commit. If a ticket stayed through `--restart`, `jobs` listed the old job, and
later advised a `cancel` that would have hit the new one.

**Causes.** A driver that had never had an answer to a write of its ticket did not delete it. It also gave up writes after 4 s, which could then land after the deletion, and
gave the deletion no longer. `jobs` took another job's status for none.

**Fix.** A late write is watched for 7 s. A job that has ended waits for those, and always deletes its ticket, within 13 s in all. `jobs` leaves out a ticket whose OUTPUT holds another job.

**A second cause** showed once an auditor (a model) ran the checker's stalls again. A ticket's first write had been tried twice, the driver waited only for one
try, and the other landed after the deletion. A ticket is now created by one try at a time, which costs a job whose first write stalls a round of 4 s (reasoned).
`a_create_that_is_made_aside_leaves_no_second_try_on_its_way` shows it.

**Tests.** `a_ticket_is_deleted_although_the_queue_is_slow` and `a_job_whose_output_another_has_taken_is_not_listed` in `crates/cli/tests/jobs/queue.rs`. The checker's
`queue-that-fails` excuses no ticket any more.

**Cost (reasoned).** While the first scratch bucket fails, a sort returns up to 13 s after its manifest. A ticket that the bucket will not delete stays until `clean`, or expires.
