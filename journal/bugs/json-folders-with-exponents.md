# Folders such as `k=1.0E7` give JSON strings

- **Found by:** an independent tester (a model).
- **How it showed:** Spark's folders `k=2.5` and `k=1.0E7` gave doubles over CSV and strings over JSON, so `--where "k > '2'"` lost a row.
- **Cause:** No number with an exponent was written into JSON as a number.
- **Fix:** Only one that may be a code, such as `12E3`, stays a string, by the rule that CSV has.
- **Test:** `tests/interop/test_odd_lines.py`.
- **Cost:** None.
