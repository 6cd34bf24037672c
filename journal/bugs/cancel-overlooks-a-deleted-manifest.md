# `cancel` deleted every version of a result whose manifest could have been undeleted

- **Found by:** an independent tester (a model).
- **How it showed:** In a versioned bucket the driver was killed just after it stored the manifest. Someone deleted the manifest and the outcome, which only hid them.
  `cancel` and `--restart` then exited 0, and deleted the parts with all their versions (measured on MinIO).
- **Cause:** [The signs of a lost manifest](cancel-deletes-a-swept-result.md) are records that the driver writes after it. This driver had written neither.
- **Fix:** An old version of the manifest is a third sign, unless it is older than the job's first part. So `cancel` and `--restart` refuse while there are parts, and no clean-up deletes a version of one.
  The times are the store's own, and a tie counts as a sign.
- **Ways not taken:** To take any old manifest or outcome for a sign: an OUTPUT that was emptied has those of earlier jobs, and no later job there could be cancelled.
  To read the old version: that needs a permission that skysort does not ask for.
- **What remains:** A bucket without versions, or a local folder, keeps no trace of such a manifest. The job, which never reported success, is then like one that was killed before its commit, and can be cancelled.
  `a_result_with_no_sign_of_its_commit_is_not_cancelled` in `crates/cli/tests/jobs/remains.rs` is expected to fail.
- **Tests:** `a_result_whose_manifest_is_an_old_version_is_not_cancelled` and `nor_does_it_lose_the_versions_of_its_deleted_parts` in `crates/cli/tests/jobs/buckets.rs`, seen to fail without the fix.
  The test after them cancels a job in an emptied OUTPUT.
- **Cost:** Reasoned: in a versioned bucket, each look for those signs lists the manifest's versions, and the parts' if there is an old one. A job that has committed needs no such look.
  Another job's manifest that came late and was deleted passes for this job's, which then cannot be cancelled until its parts are deleted.
