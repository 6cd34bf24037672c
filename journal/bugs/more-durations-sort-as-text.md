# Durations of Polars and Go were still sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `P10D` came before `P1D`, `10m 10s` before `1m 30s`, and `10m0s` before `2m0s`, with exit 0.
- **Cause:** The [forms that are refused](durations-sort-as-text.md) had no ISO duration without a time, and no chain of short units.
- **Fix:** They have both. The units of a chain must get shorter, so a code such as `10d3d` is text.
- **Test:** `a_key_of_durations_is_refused` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A key that mostly has codes such as `P85D` needs `:text`.

## So were Python's

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Values of `str(timedelta)` within 36 hours came out as 0 h, 35 h, 11 h, 3 h, with exit 0.
- **Cause:** Durations among times were refused only if every hour had two digits, and Python writes `9:30:00`.
- **Fix:** Such times count too. The same test has them.
- `P10W`, `10h5min` and their like took [another fix](durations-in-weeks-or-words.md).
