# Spark's LZ4 was called damaged

- **Found by:** an independent tester (a model).
- **How it showed:** It failed once a page passed 256 KiB.
- **Cause:** A block of Hadoop's framing was taken to have one chunk.
- **Fix:** Chunks are read until the block is full.
- **Test:** `a_block_of_hadoops_lz4_may_have_several_chunks`, in `crates/tables/src/parquet/read/inflate.rs`.
- **Cost:** None.
