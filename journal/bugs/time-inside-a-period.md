# `cat --from` with a time inside a period skips that partition

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Under `--partition-by dt=day(ts)`, `--from 2026-03-01T12:00:00Z` left out all of that day, and `--key` found nothing.
- **Cause:** Rows are sorted by the start of their period, and the given time came after that.
- **Fix:** A time stands for its period in `--key`, `--from` and `--through`. So `--from` gives that morning too, as `--through` gave that evening: a partition is not in the order of its times.
- **Test:** `tests/interop/test_odd_lines.py`.
- **Cost:** None.
