# `compact --where` passed over a month that began on the given day

- **Found by:** an independent tester (a model).
- **How it showed:** `m >= '2026-03-01'` left March as it was.
- **Cause:** The name `2026-03` was compared with that date as text.
- **Fix:** A period is compared by its start if the condition compares it only with dates or times, and otherwise by its name. A mix in which the name would sort wrongly is refused.
- **Wrong guess:** That the text of the whole condition could decide. A second tester added `shop = 1234`, which passed for a year.
- **Limits:** A tester met that refusal with `p>=2026 AND p<'2027-01-01'`. It stays: 0.8.0 took that to include 2027, and `p<2027` works (both measured).
- **Test:** `test_a_period_is_chosen_by_its_name_or_its_start`, in `tests/interop/test_iceberg_compact.py`.
- **Cost:** None.
