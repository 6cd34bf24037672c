# A job's creator that had slept started workers beside its successor

**Found by** the simulator (plain history 5200015145), once an auditor (a model) had made its judge count the workers of all a job's drivers together.

**How it showed.** A laptop slept as it stored a new job's record. Another driver took the job over. The first woke, and invoked a worker although the other's
filled `--workers`. The result was right.

**Cause.** A job's creator has one term without writing the lease. The creator counted it from when it heard that it had won, and other drivers from the time in the job's record.

**Fix.** Both count from the time in the record.

**Test.** `a_jobs_creator_that_slept_starts_no_worker_beside_its_successor`.

**Cost** (reasoned). If it takes over 5 s to begin a job once it is planned, its first workers wait one round trip for the lease.
