# A stopped return to skysort's own role erased the given role's locations

- **Found by:** an independent tester (a model). It came with the [fix for a forgotten input](own-role-forgets-an-input.md), and is in no release.
- **How it showed** (measured, on moto): `deploy --role OWN --output MORE` was interrupted, or denied `iam:PassRole`. The function kept the given role, with empty tags.
  The same command was then refused, and no later deploy printed a policy.
- **Cause:** The tags were emptied before the function changed its role, although they are the only record of a given role's locations.
- **Fix:** On a return they are emptied after the function's update, and only if no other deploy has changed it since.
- **The same mistake elsewhere** (reasoned): The first try may add a bucket's KMS key to the policy, which then differed from the tags and stopped the repetition.
  The guard now compares what the policy and the tags would each lead to.
- **Test:** `test_a_return_that_has_stopped_is_finished_by_its_repetition` in `tests/interop/test_deploy.py`, which stops one before the change of role and one after. The tester's script passes (measured).
- **Cost** (reasoned): A return reads the buckets' regions and keys twice. One that stops between the change of role and the emptying leaves old tags until the next deploy.
