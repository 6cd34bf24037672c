# `--unique` dropped a row of folders that had been converted later

- **Found by:** a reviewer (a model) that ran the input of a test which d64089b2 had deleted. 6d13babc refused it.
- **How it showed** (measured): CSV under `v=4.1/` and under `v=4.10/` was sorted apart as CSV, and each result was then converted to Parquet. Their merge under `--by v --unique` kept one row, with exit 0. So did one such conversion beside the other's CSV.
- **Cause:** [A result notes how its columns were spelt](../spellings-across-weeks.md), from its own columns' fractions and from its folders' names. A column that folders once gave had neither: it lists no fractions, and the folders are gone.
- **Fix:** The types that such a column fits show its paddings, and those are its note. They are kept when it takes the type of Parquet beside it. Conversions of 0.10.0 that had no Parquet beside them stored those types too (reasoned).
- **Test:** `test_folders_of_two_spellings_need_a_type_whenever_they_were_converted` in `tests/interop/test_spellings.py`. Four of its six cases fail without the fix.
- **Cost:** None was found. Folders of one spelling still need no type, and `benches/merge_feeds.py` newly refuses none of 80 feeds (measured).
- **Still open:** A conversion notes the digit `7` only if a folder gives it, so a raw folder `07` can still be dropped for a `7` that was converted from a column (measured). Noting it for every column of integers would set a job's own folder `07` against itself, unless the note said where each value came from (reasoned, not built).
  `4` beside `4.0` is a rule and no bug: a fraction of zeros is no part of a version.
