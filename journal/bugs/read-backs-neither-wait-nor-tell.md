# A worker's read-back gave up at a denial, and kept quiet about an outage

- **Found by:** an independent tester (a model).
- **How it showed:** Four seconds of denied reads of the parts stopped a job, while those of the input did not. If the reads failed for good, the job took twice its patience to say so.
- **Cause:** Read-backs have a request policy of their own, so that they hold up no other work. Only the main policy waited for a new permission, and only its trouble was reported.
- **Fix:** Both policies do both.
- **Test:** `a_read_aside_awaits_its_permission_and_shows_its_trouble` in `crates/store/src/policy/tests.rs`.
- **Cost:** None.
