# A sound result was called damaged, and could not be finished

- **Found by:** independent testers (models).
- **How it showed:** A copy had lost its manifest and labels, or its blanks had expired or been cleaned up. Or `cancel` ran beside the commit.
- **Cause:** An empty `_work/` passed for a finished commit, so no worker was started, and a manifest that had come meanwhile was not looked for.
- **Fix:** With no manifest, `sort` makes again what lacks evidence. Plain parts are first read, and proved by the CRC in the outcome. After a finding of damage the manifest is looked for again.
- **Test:** `a_result_that_has_lost_its_manifest_and_its_labels_is_finished` and `a_cancel_that_is_overtaken_by_the_commit_finds_the_result_sound` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** Reasoned: finishing such a table takes its input, and up to a whole sort.
