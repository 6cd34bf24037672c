# Workers ran out of memory while they mended a long result

- **Found by:** an independent tester (a model).
- **How it showed:** Five of 23,077 parts were lost after the manifest. Up to 13 workers of 32 MiB were killed (measured).
- **Cause:** Each parsed the whole manifest, to compare a few parts with it.
- **Fix:** A worker reads the manifest by its index, a section at a time, and keeps only its own cells' entries. The driver first stores the index if that is missing.
- **Test:** `a_worker_that_mends_a_long_result_does_not_read_its_manifest_at_once` in `crates/cli/tests/jobs/repairs.rs`.
- **Cost:** Reasoned: such a worker makes a request for each 1,000 parts, where it made one.
