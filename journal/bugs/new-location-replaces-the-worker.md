# Adding a location replaced the worker under running jobs

- **Found by:** an independent tester (a model).
- **How it showed:** The first deploy's command with one more `--input` uploaded a colleague's build of the same version, if it had `--functions` or `--driver-role`.
- **Cause:** To name either counted as a change, even with its old value.
- **Fix:** Their values are compared, as those of `--memory` and `--arch` are.
- **Test:** `test_the_same_command_with_one_more_location_keeps_the_worker`, in `tests/interop/test_deploy_functions.py`.
- **Cost:** One more read under `--driver-role`.
