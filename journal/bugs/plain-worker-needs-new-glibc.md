# `deploy` refused the worker of a plain build

- **Found by:** an independent tester (a model).
- **How it showed:** Built on glibc 2.36, the worker needed `hypot@GLIBC_2.35`. Lambda has 2.34.
- **Cause:** The forecast called `f64::hypot`, and workers link it since they host drivers.
- **Fix:** It takes a square root.
- **Test:** `crates/cli/tests/jobs/plain_worker.rs`.
- **Cost:** None.
