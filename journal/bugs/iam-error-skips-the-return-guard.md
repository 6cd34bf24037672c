# An error of IAM skipped the guard on a return to skysort's own role

- **Found by:** an independent tester (a model), who tried the [guard](own-role-forgets-an-input.md).
- **How it showed** (measured, on moto behind a proxy): With IAM throttled or answering 503, `deploy --role OWN` exited 0 and gave the function that role with its old policy,
  under which the workers could write an input.
- **Cause:** Any failure to read the role was taken to mean that it is someone else's.
- **Fix:** Only a denial, or a role without skysort's tag, means that. Any other error stops the deploy before it changes anything.
- **The same mistake elsewhere:** A deploy that leaves the own role ignored such errors too, and planned from the tags in place of the policy.
- **Test:** `test_an_outage_of_iam_is_not_taken_for_a_role_of_someone_else` in `tests/interop/test_deploy.py`. The tester's script passes (measured).
- **Cost** (reasoned): A deploy to or from a role that has the own role's name needs an answer from IAM, if only a denial.
