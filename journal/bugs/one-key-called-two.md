# One KMS key was refused as two

- **Found by:** an independent tester (a model).
- **How it showed:** One output bucket named it by its ARN, and another by its id.
- **Cause:** The spellings were compared.
- **Fix:** The ids are.
- **Test:** `test_one_key_may_be_named_in_two_ways` in `tests/interop/test_deploy.py`.
- **Cost:** None.
