# A result with no note of Spark's refused files of Spark 2

- **Found by:** an independent tester (a model), who tried the [fix of results' calendars](results-dates-have-a-calendar.md).
- **How it showed** (measured): The merge was refused for the calendar of a date in 2026.
- **Cause:** A result's modern dates were noted only if it was Spark's, so that the note would not set it apart from files that are like it.
- **Fix:** They are always noted, and files that differ in no more than that note count as alike, unless they are Spark's. Each still claims its own calendar.
- **Test:** `a_results_dates_have_no_calendar_unless_they_are_early` in `crates/tables/tests/parquet/notes.rs`.
- **Cost:** None.
