# A repeated local `gen` took truncated files for its own

**Found by** an independent tester (a model).

**How it showed.** After files were emptied or cut to 100 bytes, the same `gen` exited 0 with the full size and checksum (measured).

**Cause.** The figures of a file that is found are worked out again, and were never compared with the file.

**Fix.** A file that was there must have the size that its figures give, and none may be empty. Else `gen` names it and exits 1. Once it is deleted, the same command makes it again.

**Test.** `it_does_not_take_a_truncated_file_for_its_own` in `crates/cli/tests/jobs/generated.rs`.

**Cost.** None: the sizes are in a listing that was made already.

**The second fix.** Sizes missed a changed byte, and a truncated Parquet file, whose size can depend on its writer's memory. So `gen` now has the workers read
the files that it finds, as `verify` does, and compares their records' count and checksum. To compare the files' CRCs would have been cheaper, but a local folder keeps no
labels, and Parquet cannot be made again byte for byte. To replace a damaged file unasked was reasoned and not built: someone may have changed it on purpose.
A repeated `gen` costs one reading of what is there. `it_reads_the_files_that_it_finds` tests it.
