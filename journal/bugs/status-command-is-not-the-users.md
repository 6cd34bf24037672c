# The command that `status` printed was not the user's

- **Found by:** two independent testers (models).
- **How it showed:** It gave a guessed key its type, so that `--unique` dropped `7` beside `007` with exit 0. It lacked the `--memory` of a
  local job, and a column or pattern that starts with `-` made it a usage error.
- **Cause:** It was rebuilt from the job's table, in which a guess and a given word look alike.
- **Fix:** A session records what was asked of the table, and that is printed. For earlier versions' jobs, guessed types are left off. A
  local resume names the planned memory, and such values are joined to their flags.
- **Test:** `the_command_that_status_gives_leaves_a_guess_a_guess` and `…_has_the_memory_that_a_local_job_was_planned_for` in
  `crates/cli/tests/jobs/automation.rs`.
- **Cost:** One more field in a session.
