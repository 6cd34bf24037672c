# One bad record took thousands of rows along

- **Found by:** an independent tester (a model), before any release had it.
- **How it showed:** A line that was cut inside quotes, and an inch mark 19,950 rows later, were one bad row.
- **Cause:** [A record with sound quotes](lines-of-a-bad-record.md) was always set aside whole.
- **Fix:** Not if it has the wrong number of fields, and three or more of its lines, and most, could be rows.
- **Limits:** The two readings cannot be told apart for sure. Up to two rows may go to `_rejected/` with such a line, and a bad record whose value is
  itself a table can give rows.
- **Test:** `test_a_line_that_is_cut_inside_quotes_takes_no_stretch_of_rows_along`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
