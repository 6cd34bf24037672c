# `timestamp[us]` and `epoch_s[us]` refused a tenth place

- **Found by:** an independent tester (a model).
- **How it showed:** `2026-01-01 00:00:00.123456789012` did not fit, though those types drop finer digits.
- **Cause:** The value was read as exact nanoseconds before it was cut.
- **Fix:** Those types round down whatever follows. The exact types name them as the way on.
- **Test:** `test_a_type_of_microseconds_drops_any_number_of_finer_digits`, in `tests/interop/test_given_types.py`.
- **Cost:** None.
