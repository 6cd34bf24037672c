# `cat` printed timestamps in Spark's legacy lists as bytes

- **Found by:** an independent tester (a model).
- **How it showed:** A list of INT96 in two levels came out as hexadecimal digits.
- **Cause:** Such leaves are marked by a field id, which Arrow drops from a repeated leaf.
- **Fix:** It is read as a list of three levels, which has the same pages.
- **Test:** `timestamps_in_sparks_legacy_lists_are_timestamps`, in `crates/tables/tests/parquet/printing.rs`.
- **Cost:** None.
