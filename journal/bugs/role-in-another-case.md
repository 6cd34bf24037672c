# `undeploy --function Skysort` deleted the role of `skysort`

- **Found by:** an independent tester (a model).
- **How it showed:** Reasoned by the tester, and then shown behind a proxy that ignores case as IAM does.
- **Cause:** IAM ignores case in a role's name, and Lambda does not in a function's.
- **Fix:** A role whose name is spelt otherwise is not ours.
- **Test:** `test_the_role_of_a_function_in_another_case_is_left_alone` in `tests/interop/test_deploy.py`.
- **Cost:** None.
