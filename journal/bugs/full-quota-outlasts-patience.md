# A full quota was waited for far beyond `--patience`

**Found by** the developers, who had listed it as a limit. Independent testers (models) showed it on real processes.

**How it showed.** While other workers held the whole quota, `sort --patience 5s` waited for over 15 minutes.

**Cause.** The limit was the function's timeout and six times the patience, on purpose.

**Fix.** A job that has no worker, and is refused one, stops after the `--patience` that its user has given, with a resumable error that names the quota. If jobs of the queue have workers, it allows
20 s more for them to make way. Time in which the queue gives it no slot still does not count: the jobs before it are making progress, and it says whom it waits for.

**A wrong guess.** The first fix also stopped at the default of 5 minutes. Plain histories 1699 and 1762 then gave up on a full quota, where they had finished before.
So without `--patience` a job still waits until the quota's holders must have timed out.

**Still open.** Without `--patience`, a quota that stays full stops a job only after the function's timeout and 30 minutes, where the promise had said 5 minutes.
Lambda refuses alike whether the holders end in a moment or never. So a job either stops though it could have finished, as in those two histories, or says late that it cannot.
Waiting stays the default, since it starts no worker and the progress line says that the quota is the limit.
`by_default_a_quota_that_stays_full_ends_the_run_with_the_patience` in the scheduler is expected to fail.

**Tests.** `a_full_quota_ends_the_run_with_the_patience` in the scheduler, and `a_sort_ends_if_others_hold_the_whole_quota` in `crates/cli/tests/jobs/patience.rs`.

**Cost (reasoned).** With `--patience`, a job that would have got a slot only later now stops.
