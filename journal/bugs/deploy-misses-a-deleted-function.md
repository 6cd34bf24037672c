# `deploy` called a deployment up to date that had lost a function

- **Found by:** an independent tester (a model).
- **How it showed:** With `skysort-driver` deleted, the first deploy's command changed nothing, and jobs were still offered that function.
- **Cause:** A deploy that names locations keeps the functions as they are, and did not ask whether they were there.
- **Fix:** They are kept only if all exist.
- **Test:** `test_the_same_command_makes_a_deleted_function_again`, in `tests/interop/test_deploy_functions.py`.
- **Cost:** Such a deploy looks each function up twice.
