# `sort --restart --json` said `resumable: true`

- **Found by:** an independent tester (a model).
- **How it showed:** A scheduler that repeats such a command threw the stored work away each time.
- **Cause:** The field was the error's own, whatever the flags.
- **Fix:** It is false under `--restart` once the job has begun.
- **Test:** `a_restart_that_has_begun_is_not_resumed_by_the_same_command` in `crates/cli/tests/jobs/automation.rs`.
- **Cost:** None.
