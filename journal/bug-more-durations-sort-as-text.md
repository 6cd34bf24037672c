# Durations of Polars and Go were still sorted as text

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `P10D` came before `P1D`, `10m 10s` before `1m 30s`, and `10m0s` before `2m0s`, with exit 0.
- **Cause:** The [forms that are refused](bug-durations-sort-as-text.md) had no ISO duration without a time, and no chain of short units.
- **Fix:** They have both. The units of a chain must get shorter, so a code such as `10d3d` is text.
- **Test:** `a_key_of_durations_is_refused` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A key that mostly has codes such as `P85D` needs `:text`.
