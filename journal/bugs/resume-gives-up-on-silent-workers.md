# A resume reported an outage because an earlier driver's workers were silent

**Found by** independent testers (models), in three ways: Ctrl-C just after the plan; damaged records of workers that had ended; and a job restored from a backup.

**How it showed.** With `--patience` under a minute, the resume invoked nothing and failed with "workers are invoked, but they neither reply nor keep their records".
With more patience it stood still for 60 s. After the early Ctrl-C it also billed invocations that never ran.

**Causes.** A silent worker holds its slot for 60 s in case it is frozen, and the patience ran meanwhile, although this driver had tried nothing.
And Ctrl-C dropped invocations that were not sent yet, while the session listed them as running.

**Fix.** The patience stands still while the only slots in use are those of an earlier driver's silent workers, and the trouble in their old records starts no outage.
After Ctrl-C, invocations that were made in the last 1.5 s get that long to arrive, and those that are refused leave the session.

**Not changed.** After `kill -9`, damage or a restore, the resume still waits up to 60 s. Nothing in the store tells such a row from a frozen worker, and
freeing it sooner would pass `--workers`. The times in a session are by another laptop's clock, so they cannot bound a row's age either.

**Tests.** `another_drivers_silent_workers_use_up_no_patience` in the scheduler; `a_resume_outwaits_workers_whose_records_are_lost` and
`an_early_interrupt_leaves_no_invocation_unsent` in `crates/cli/tests/jobs/patience.rs`.

**Cost (reasoned).** Ctrl-C can take 1.5 s longer, and the invocations under way then do start. A second Ctrl-C still ends the command at once.
