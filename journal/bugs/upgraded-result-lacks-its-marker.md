# A result that was finished after an upgrade never got `_SUCCESS`

- **Found by:** a developer (a model), who read what a rise of the protocol changes.
- **How it showed:** A driver of 0.7 or 0.8.0 died just after the manifest. `clean` or the same `sort` of 0.9.0 then checked the result, cleaned up and exited 0, with no `_SUCCESS`. A reader that waits for it waited for ever.
- **Cause:** The marker was stored only for a job of the current protocol. That was meant to leave alone the results of releases that had no marker, and held only until the next rise.
- **Fix:** It is stored for every protocol that has had it, from 8. A result that an earlier release has finished so stays without it: `verify` it, and create the empty file.
- **Test:** `a_result_that_is_finished_after_an_upgrade_gets_its_marker` in `crates/cli/tests/jobs/upgrade.rs`.
- **Cost:** None.
