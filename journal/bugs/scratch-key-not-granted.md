# Scratch buckets moved to a KMS key that the role could not use

- **Found by:** an independent tester (a model).
- **How it showed:** An output's bucket got a default KMS key. The next deploy that did not name it gave that key to the scratch buckets,
  and not to the role.
- **Cause:** Keys were looked for in the buckets of this command, and the encryption in all outputs.
- **Fix:** With scratch buckets, the keys of all outputs are granted. The policy is changed before the buckets.
- **Test:** `test_the_role_gets_the_key_that_scratch_buckets_move_to` in `tests/interop/test_deploy.py`.
- **Cost:** One more request for each earlier output bucket (reasoned).
