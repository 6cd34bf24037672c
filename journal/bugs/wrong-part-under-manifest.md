# A part that was made again need not match its entry

- **Found by:** an independent tester (a model).
- **How it showed:** After a misread, a wrong part was stored under the manifest, and no command replaced it.
- **Cause:** Only plain results took their entries as evidence, and a failed proof was final.
- **Fix:** A worker compares a part with its entry before it stores it. The driver compares every part too, and has one that differs made again.
- **Test:** `a_part_that_is_not_its_entry_in_the_manifest_is_made_again` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** Reasoned: each mending worker reads the manifest, and the driver makes the tally of a repair itself.
