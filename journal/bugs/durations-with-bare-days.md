# Durations with bare days sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Among times like `03:00:00`, Django's `10 02:00:00` came before `2 02:00:00`, and .NET's `10.02:00:00` before `2.02:00:00`, with exit 0. So did a late `100:00:00.5`.
  `1 day 2 months`, which 0.5.0 refused, sorted as text.
- **Cause:** [The rule](durations-in-weeks-or-words.md) asked for a unit after each count, and for units that get shorter. Hours of three digits could have no fraction.
- **Fix:** Up to seven digits before a time are days. Units that are words may come in any order. Long hours may have a fraction. A key such as `05 09:30:00`, whose days have one width, [still sorts](labels-refused-as-durations.md).
- **Tests:** `a_key_of_durations_with_bare_days_or_rising_units_is_refused` and `a_duration_after_a_sample_of_plain_times_is_refused` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): Such keys need `:text`. If every sampled value has days, all of one width, a later one of another width is not noticed.
