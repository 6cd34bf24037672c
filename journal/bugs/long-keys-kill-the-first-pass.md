# Long keys in Parquet killed every worker of the first pass

- **Found by:** an independent tester (a model), who tried the [fix of long keys](long-keys-after-the-sample.md).
- **How it showed:** 180 MB with keys of 10 kB killed 16 workers of 512 MiB, and the error said to resume (measured).
- **Cause:** The sample had no rows, so the plan chose small blocks. A run's index then had nearly every key, and it is held several times over, outside the pools.
- **Fix:** A run ends once its index would take a twelfth of the largest run. That depends only on its rows and the plan, so every attempt makes the same runs.
  To take the keys' size from the footer would have helped only where the sampled files are typical.
- **Test:** `a_run_of_long_keys_leaves_room_for_its_index` in `crates/cli/tests/jobs/memory.rs`.
- **Cost** (reasoned): One multiplication for each row. Keys that are much longer than planned make more and smaller runs, and so perhaps another pass.
