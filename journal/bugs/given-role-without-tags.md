# Three gaps in what a given role's function remembers

- **Found by:** an independent tester (a model), after [the tags](given-role-forgets-locations.md) were added.
- **How it showed** (measured, on moto):
  1. A function of 0.4.0 that moved to another role got a policy with no Deny for its earlier input, and no warning.
  2. On such a function, two deploys at once left scratch buckets without the output's KMS key.
  3. A first deploy that was killed just after it made the function printed no policy when it was repeated.
- **Cause:** A new role was taken to have no earlier locations. With neither a policy nor tags, the look for another deploy saw nothing of the locations. And the
  tags were written after the function was made.
- **Fix:** Only a new function has no earlier locations. A deploy that knows none, and has planned no KMS key, ends by reading the first scratch bucket's
  encryption, and begins again if it has one. The function is made with its tags, or without them if that is refused.
- **Test:** `test_nor_is_a_policy_printed_for_another_role_while_earlier_locations_are_unknown` and the two after it in `tests/interop/test_deploy.py`. Each failed
  without its fix.
- **Cost** (reasoned): One or two more reads. To move a function without tags to another role takes `--replace`, also from skysort's own role if that policy may not be read.
