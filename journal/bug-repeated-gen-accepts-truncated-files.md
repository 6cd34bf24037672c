# A repeated local `gen` took truncated files for its own

**Found by** an independent tester (a model).

**How it showed.** After files were emptied or cut to 100 bytes, the same `gen` exited 0 with the full size and checksum (measured).

**Cause.** The figures of a file that is found are worked out again, and were never compared with the file.

**Fix.** A file that was there must have the size that its figures give, and none may be empty. Else `gen` names it and exits 1. Once it is deleted, the same command makes it again.

**Test.** `it_does_not_take_a_truncated_file_for_its_own` in `crates/cli/tests/jobs/generated.rs`.

**Cost.** None: the sizes are in a listing that was made already.

**What is left.** A Parquet file's size can depend on its writer's memory (reasoned), so a sound one could be refused, and only an empty one is. `nor_a_truncated_parquet_file` is expected to fail.
`gen` does not read the files that it finds, so it misses damage that keeps the size.
