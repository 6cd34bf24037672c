# A driver that woke deleted the record of a job that another was running

- **Found by:** an independent tester (a model), who tried to break [the check after a claim](late-commands-harm-a-result.md), which brought this bug.
- **How it showed:** A laptop slept just after it had claimed OUTPUT. Another resumed the job, and someone put a note there. The first woke, and took its claim back.
  The job died, and no command could use or clean that OUTPUT.
- **Cause:** Only an outcome kept the claim from being taken back.
- **Fix:** So does a session of that job.
- **What was left:** Another tester (a model) [held up the deletion itself](late-take-back-stops-a-job.md).
- **Test:** `a_claim_is_not_taken_back_from_another_driver_that_works_on_it` in `crates/cli/tests/jobs/other_jobs.rs`, seen to fail without the fix. The tester's script passes.
- **Cost:** Reasoned: one listing, and only when a claim is in doubt.
