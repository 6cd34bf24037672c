# With `--role`, adding an output took the KMS key off the scratch buckets

- **Found by:** an independent tester (a model).
- **How it showed:** After `deploy --role R --output` to a KMS bucket, a second one to a plain bucket moved the scratch buckets to AES256,
  or to a second key. `deploy --input` alone was refused, and the printed policy read as if it replaced the earlier one.
- **Cause:** Earlier outputs are known only from the policy that skysort keeps. With a given role the buckets' encryption came from this
  command's outputs alone.
- **Fix:** With a given role, the scratch buckets' present encryption counts as one of the outputs'. A later policy is printed as an
  addition, and may name inputs alone.
- **Test:** `test_with_a_given_role_scratch_buckets_keep_their_key` in `tests/interop/test_deploy.py`.
- **Cost:** To change the key of such a deployment takes a deploy with `--scratch-buckets 0` first. The error says so.
