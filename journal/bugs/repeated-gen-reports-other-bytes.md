# A repeated Parquet `gen` reported other bytes than it had stored

**Found by** an independent tester (a model), who saw about 0.2%.

**How it showed** (measured). Local files of 23,758,196 bytes were reported as 23,543,889 by the same command with `--memory 128MiB`. With the same memory, the figures agreed in eight tries.

**Cause.** The figures of a local file that is found are [worked out again](second-gen-calls-files-damaged.md), and a Parquet file's size depends on its writer's memory.

**Fix.** A file that was there counts with its size in the listing.

**Test.** `repeated_with_other_memory_it_reports_the_size_of_its_parquet_files` in `crates/cli/tests/jobs/generated.rs`.

**Cost.** None.
