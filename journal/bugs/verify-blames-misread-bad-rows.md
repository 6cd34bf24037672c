# `verify` called sound files of bad rows damaged

- **Found by:** an independent tester (a model).
- **How it showed:** With 30% of downloads flipped, 12 of 30 runs failed with the kind `damaged` (measured).
- **Cause:** It read each file once, and compared only the sum of all their CRCs.
- **Fix:** Each file is compared with the CRC-32 in its name, by the code that checks parts, which reads again after a mismatch.
- **Test:** `verify_reads_one_again_after_a_misread` in `crates/cli/tests/jobs/bad_row_files.rs`.
- **Cost:** Reasoned: one HEAD more for each file.
