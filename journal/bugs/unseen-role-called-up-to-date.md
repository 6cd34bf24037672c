# Without `iam:GetRole`, `deploy` left its role as it was and said "up to date"

- **Found by:** an independent tester (a model), in the code.
- **How it showed:** Exit 0, with no look at the role's policy (measured, on moto).
- **Cause:** A role of the usual name that could not be read was taken for an administrator's. That came with the
  [fix for such roles](undeploy-with-a-given-role.md).
- **Fix:** The two cannot be told apart, so the deploy is refused before any change. It names the permission, and `--role`.
- **Test:** `test_a_role_that_cannot_be_seen_is_not_called_up_to_date` in `tests/interop/test_deploy.py`.
- **Cost:** Whoever has an administrator's role of that name, and no `iam:GetRole`, passes `--role` each time, as with 0.3.0.
