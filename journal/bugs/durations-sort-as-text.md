# Durations were sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): From DuckDB and pandas, `-01:00:00` came before `-02:00:00`, and `10 days 00:00:00` before `2 days 00:00:00`, with exit 0.
- **Cause:** A time after a sign or a count of days was not among the forms that are refused.
- **Fix:** It is, as are intervals of months and ISO 8601's, if they are most of a key's values or the others are times. They count as [numbers with a unit](numbers-with-a-unit.md).
- **Test:** `a_key_of_durations_is_refused` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): Such a key needs `:text`, or a column of seconds.
