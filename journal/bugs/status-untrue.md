# `status` gave the wrong size, state or command

- **Found by:** independent testers (models).
- **How it showed:** It gave the bytes of the input for a result, denied a result whose `_job/` was lost, called a driver abandoned during its tally, and guessed the INPUTs of a job with no session.
- **Cause:** It relied on the record of the job and on the sessions alone.
- **Fix:** It takes the size from the manifest, falls back on that, and counts the age of the lease. The record of a job holds its request.
- **Test:** The tests of `status` in `crates/cli/tests/jobs/standing.rs`.
- **Cost:** One field.
