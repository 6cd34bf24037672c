# A request could choose code for a worker to run

- **Found by:** an independent tester (a model).
- **How it showed:** UpdateFunctionConfiguration with `LD_PRELOAD` gave 200, and the next Invoke ran that library as the stand-in's user.
- **Cause:** Every variable was passed on to the workers.
- **Fix:** Only names of the form `SKYSORT_*` and the endpoints of S3 and Lambda are taken. None of those names a program or a library that a worker runs.
- **Test:** `a_request_sets_none_that_could_choose_code` in `crates/local-cloud/tests/functions/variables.rs`, which failed without it.
- **Cost:** Other variables, which Lambda would take, get 400.
- **Wrong guess:** That nobody needs more than `SKYSORT_*`. A tester's proxy reaches the workers through the endpoints.
