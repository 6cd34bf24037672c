# A `credential_process` that prompts broke every `--local` command

**Found by** an independent tester (a model).

**How it showed.** The prompt came several times, answers were not taken, and after the patience the command said that workers do not reply (measured).

**Cause.** Each worker ran the process again. Workers are in a background process group, where a read of the terminal stops a process.

**Fix.** Where keys come from a `credential_process`, or from a role that is assumed with it, a worker asks the driver for them over its pipes, and again when they run out.
The driver answers from its own cache, so there is one prompt for all. A worker that asks early names the id of the keys that the store refused, and the driver then fetches new ones.
Keys are in no command line, variable, file or log. Other sources of keys are used as before.

**Tests.** `only_the_driver_runs_a_credential_process` in `crates/cli/tests/jobs/local_workers.rs`. `test_credentials_that_expire_in_mid_job` in `tests/interop/test_credentials.py` guards the refresh.

**Cost (reasoned).** Two more kinds of line between a driver and its processes. A worker cannot refresh such keys while its driver is stopped.
