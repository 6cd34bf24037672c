# After a change of the function's timeout, adding a location replaced the worker

- **Found by:** an independent tester (a model).
- **How it showed:** `deploy --input` uploaded another build, and took the function through every size under running jobs.
- **Cause:** The function was left alone only if it had the usual timeout.
- **Fix:** A request that only adds access compares the role alone. A plain `deploy` still restores the timeout.
- **Test:** `test_adding_a_location_leaves_a_function_with_another_timeout_alone` in `tests/interop/test_deploy.py`.
- **Cost:** None.
