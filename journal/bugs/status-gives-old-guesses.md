# For a job of an earlier version, `status` printed guesses as the user's words

- **Found by:** an independent tester (a model), who tried the fix in `bug-status-command-is-not-the-users.md`.
- **How it showed:** 0.2.0 began `--by id --unique`. `status` then advised `--by id:number`, which dropped `007` beside `7`, with exit 0
  (measured).
- **Cause:** 0.2.0 did not store which types it had guessed, so each counted as given. The same held for separators, for the quoting that
  0.2.0 and 0.3.0 guessed, and for `--no-header`, which neither had.
- **Fix:** Whatever may have been a guess is left off, to be guessed again and watched. `:text` stays, since it makes no two values equal.
  For 0.2.0 a caution says that a given type must be added.
  For a job with an outcome and no manifest, another says that only its own version can make a lost file again.
- **Test:** `status_gives_no_guess_of_an_earlier_version_as_the_users_word` and
  `status_names_the_version_that_can_mend_an_unpublished_result` in `crates/cli/tests/jobs/upgrade.rs`. The second was seen to fail with its caution taken out.
- **Cost:** The command may be refused for a `--quote` or a type that the user had given, and then names it.
