# An interrupted probe blocked its OUTPUT

- **Found by:** an independent tester (a model).
- **How it showed:** Ctrl-C as a job began in a versioned bucket left `_work/.probe`. Every later `sort` took it for a stranger's file, and `clean` found no job.
- **Cause:** Only the probe under `_job/` counted as harmless.
- **Fix:** Both do.
- **Test:** `the_probe_of_an_interrupted_driver_does_not_stand_in_the_way` in `crates/cli/tests/jobs/buckets.rs`. It was seen to fail without the fix.
- **Cost:** None.
