# The policy for a given role left an input writable, or lacked the scratch buckets' key

- **Found by:** an independent tester (a model).
- **How it showed:** After `deploy --role R --output s3://data/`, the policy that `deploy --input s3://data/raw/` printed had no Deny. A
  deployment with KMS scratch buckets that moved to a given role got a policy without their key (both read from the policies, on moto).
- **Cause:** With a given role the earlier locations are not known, and both statements were derived from this command's alone.
- **Fix:** An added input is always denied changes, unless one of this command's outputs lies inside it. The scratch buckets' present key
  is granted.
- **What was left:** An added output that held an earlier input made it writable. [A later fix](given-role-forgets-locations.md) replaces the rule for
  added inputs, and ends that and the cost below.
- **Test:** `test_an_input_that_is_added_to_a_given_role_is_kept_read_only` and
  `test_a_given_role_is_told_of_the_key_that_scratch_buckets_keep` in `tests/interop/test_deploy.py`.
- **Cost:** An added input that holds an earlier output makes that output read-only, unless the command names both. Its Deny also
  blocks an output that is added inside it later, as a second tester found, until it is removed.
