# A merge believed an earlier version's manifest that had a flipped bit

- **Found by:** an independent tester (a model).
- **How it showed:** A result of 0.3.0 with `id,q1,q2` was merged under the header `id,q3,q2`, with exit 0. Of 902 flips, 4 changed the result
  (measured).
- **Cause:** Such a manifest has no checksum of its own. `cat` compared it with its job's outcome, and the survey of an input did not.
- **Fix:** Both read it through `fate::trusted_manifest`.
- **Test:** `a_merge_holds_a_manifest_with_no_checksum_against_its_outcome` in `crates/cli/tests/jobs/upgrade.rs`.
- **Cost:** Four more requests for each such result in an input (reasoned). With no `_job/` beside it, damage at rest still cannot show.
