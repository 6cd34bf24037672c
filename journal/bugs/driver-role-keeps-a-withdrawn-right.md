# The drivers' role kept a right that `deploy` had withdrawn

- **Found by:** an independent tester (a model).
- **How it showed:** A `deploy` with too many outputs for the drivers' policy exited 0, and `skysort-driver` could still delete in an output that had become an input.
- **Cause:** A deploy that goes on with one function left the others alone, with their role.
- **Fix:** An own role that is not kept up to date, and allows more than the workers' does, is deleted with its function. If that is denied, `deploy` fails.
- **Failed first:** A role that could not be seen counted only if its function was still offered. A tester (a model) ran a harmless deploy first, which ended the offer. A new boundary did not count as a withdrawal either.
- **Test:** `test_a_role_that_cannot_be_updated_keeps_no_right_that_is_withdrawn`, in `tests/interop/test_deploy_functions.py`.
- **Cost:** Two more reads of IAM in such a deploy.
