# One small gzip file made every plain file indivisible

**Found by** an independent tester (a model).

**How it showed.** A plain file too large for one worker's time failed the job for good, with the advice to store it uncompressed.

**Cause.** Files were planned whole if any sampled one was compressed.

**Fix.** They are only if the largest is compressed too. Then no plain file is larger than one that a worker must read whole anyway. Otherwise the input is planned by
bytes, and alignment gives each compressed file to one worker, as it did when none was sampled.

**Test.** `a_plain_file_is_divided_beside_a_smaller_compressed_one` in `crates/cli/tests/jobs/text_faults.rs`.

**Cost** (reasoned). Two reads of 4 bytes, if a sampled file is compressed and the largest is not sampled. Splits of a mixed input are less even.
