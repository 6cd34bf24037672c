# A scratch bucket that served all but downloads stopped its job

- **Found by:** an independent tester (a model).
- **How it showed:** One bucket took writes and answered HEAD, but failed every GET. The sort and each resume failed.
- **Cause:** A repair chose its home by a HEAD, so it wrote the object back to where nobody could read it.
- **Fix:** It first begins a download there, as a reader would, and passes over a home that fails that.
- **Test:** `a_repair_passes_over_a_bucket_that_serves_no_downloads` in `crates/store/src/homes/tests.rs`.
- **Cost:** Reasoned: one GET for each intermediate that is made again.
