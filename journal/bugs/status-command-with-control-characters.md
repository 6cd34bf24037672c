# The command that `status` printed failed for a key with a control character

- **Found by:** an independent tester (a model).
- **How it showed:** The key was printed as `\u{1}` within plain quotes, so the command named no column.
- **Cause:** Control characters were spelled out for the terminal after the words had been quoted for the shell.
- **Fix:** Such a word is written as `$'…'`, with the bytes in octal, in every suggested command.
- **Test:** `a_shell_can_run_the_command_that_status_gives_for_a_key_with_control_characters` in `crates/cli/tests/jobs/standing.rs`.
- **Cost:** Such a command needs a shell that knows `$'…'`, as bash and zsh do.
