# `append` changed what only Spark's notes tell

- **Found by:** an independent tester (a model).
- **How it showed:** Spark's `1500-03-01`, as legacy INT96, was stored as the 11th. Its intervals of one day and one month became 86400000000 and 1 in
  one column.
- **Cause:** Only the note for legacy dates was looked at, and only Arrow's for units.
- **Fix:** Intervals are refused. Such INT96 is refused if a new file's bounds show a time before 1900. To refuse it outright would have stopped all
  of Spark 3.0's files.
- **Test:** `test_only_modern_times_are_taken_from_sparks_legacy_int96` and the next, in `tests/interop/test_iceberg_batches.py`.
- **Cost:** The early time is refused only after the sort. In a list, which has no bounds, any such INT96 is refused.
