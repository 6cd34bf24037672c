# A result's note for Spark was untrue

- **Found by:** an independent tester (a model).
- **How it showed:** Spark could not read a result whose column had been widened, was all null in one week, or was cut from a vector. An interval
  became a number beside `wait` or as a partition, and INT96 merged with times that have no zone.
- **Cause:** A type was kept if Spark's files agreed on it, whatever was stored, and was looked up under the union's spelling.
- **Fix:** A noted type is kept only with the leaves that it was noted for. A partition with a unit stays in the files. Spark's `timestamp` counts as
  having a zone.
- **Test:** `test_sparks_note_has_the_types_that_are_stored`, `test_an_interval_is_known_in_another_case`,
  `test_a_partition_of_intervals_stays_in_the_files`, `test_sparks_int96_does_not_merge_with_times_that_have_no_zone`, in
  `tests/interop/test_columns_values.py`.
- **Cost:** None.
