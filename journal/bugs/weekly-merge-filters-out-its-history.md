# A weekly merge filtered out its own history

- **Found by:** Two independent testers (models).
- **How it showed:** With `--where "bot = false" --drop bot` each week, the merge left out every row of the earlier result, with exit 0, and `verify` agreed. A weekly `LIKE` on times or fractions was refused in its second week.
- **Cause:** The condition was applied again to the old rows. They lacked its column, which counted as null, or had it in a converted type.
- **Fix:** A result whose manifest has this very condition is not filtered again. Any other result [must have the columns](../options-need-their-columns.md). If the condition would now take a column for another type than it guessed then, the job asks for `--type`.
- **Test:** `tests/interop/test_needed_columns.py`, and the weekly pattern and guess in `test_results_by_manifest.py`. `test_weekly_law.py` found the changed guess.
- **Cost:** The condition must have the same text each week. Otherwise a result without its column is refused, and the merge takes two commands.
