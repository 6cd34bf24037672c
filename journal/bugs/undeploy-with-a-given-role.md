# With `--role`, `undeploy` could leave the scratch buckets for good

- **Found by:** an independent tester (a model).
- **How it showed:** A user with no IAM rights could not finish an interrupted `undeploy`. An administrator's role with skysort's usual name
  stopped `undeploy` and a plain `deploy`.
- **Cause:** A role that was denied or untagged was excused only while the function showed a role of another name.
- **Fix:** `undeploy` deletes what it made, leaves such a role, and says so. `deploy` takes an untagged role that the function already has
  for a given one.
- **Test:** `test_undeploy_is_finished_without_rights_on_roles` and `test_a_given_role_may_have_the_usual_name` in
  `tests/interop/test_deploy.py`.
- **Cost:** None.
