# Counting the lines of bad rows outlasted the workers

- **Found by:** the scenario `bad-rows-outlast-their-drivers`, with seed 81001. It was mended in 0.7.0.
- **How it showed:** With a time limit of 12 s and a link of 2 MB/s, a job with bad rows never ended.
- **Cause:** Each split with a bad row read its plain file again from the start, twice, to count lines. Only 256 MiB bounded that.
- **Fix:** A decoder counts on from its last count in the same file. The stored plan lowers the bound to what a sorter reads twice in a tenth of its time limit, so every attempt and every resume writes the same bytes.
- **Not done:** Taking the count from the splits' own bytes would save more reads. But those are checked only later, so one misread split could give the next wrong lines.
- **Test:** That scenario, `lines_are_counted_once_and_only_as_far_as_the_job_says` in `crates/tables/tests/text/bad_rows.rs`, and `fewer_lines_are_counted_only_where_workers_lack_the_time` in `crates/core/tests/core/plans.rs`.
- **Cost:** `line` is null sooner on such workers. At 900 s that takes a link below 6 MB/s. The checker demanded every line, and now accepts a null beyond the bound, which it works out itself.

## A damaged file of bad rows was committed

No file in `_rejected/` was read back, so one that the store kept damaged was committed. Its writer now reads it back, [as it does a part](part-kept-damaged.md), even if another worker stored it first. The scenario `bad-rows-are-lost-or-corrupted` tests that.
