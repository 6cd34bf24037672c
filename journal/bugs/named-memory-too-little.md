# With huge keys, the `--memory` that an error named was too little for a later merge

- **Found by:** a developer (a model), while mending [long keys](long-keys-after-the-sample.md).
- **How it showed:** 150 keys of 900 kB at 64 MiB asked for 128 MiB, and two passes later for 384 MiB (measured).
- **Cause:** A cut holds its sources' digests, which have a key for each cell, and so double with each pass of two sources. The worker that stops knows only its own.
- **Fix:** The driver bounds the digests of every merge that has been decided, and names the larger of that need and the worker's, but no more than 10 GiB for the bound alone.
- **Test:** `the_first_memory_that_huge_keys_ask_for_finishes_their_job` in `crates/cli/tests/jobs/memory.rs`, which was expected to fail.
- **What is left:** A job that stops before it has read all its input can meet greater needs afterwards. A file whose last two zstd frames had ever larger windows asked for 192 MiB,
  then for 1,280 MiB, and then finished (measured). Only reading the rest shows what it needs, and that takes the memory which is lacking. To name 10 GiB every time would be true, and of no use.
  `the_first_memory_that_is_asked_for_covers_input_that_has_not_been_read` is expected to fail.
- **Cost:** The bound takes a key to be as long as the longest row, so it names more than is needed: 960 MiB here, where 384 MiB will do (measured).
