# Times in text could not join stored ones

- **Found by:** an independent tester (a model).
- **How it showed:** `9999-12-31` beside nanoseconds failed the last pass. No `--type` let times without an offset into a table in UTC, and a week of
  nulls fixed the zone.
- **Cause:** Text gave no hint of a far time, and a given type was not fitted to the stored one.
- **Fix:** It gives that hint. Under `--type`, a time takes the zone of the stored column, with UTC for none.
- **Test:** `test_a_far_time_in_text_widens_nanoseconds`, `test_a_given_timestamp_takes_the_zone_of_the_table`, in
  `tests/interop/test_columns_values.py`.
- **Cost:** None.
