# Spark 2 and Spark 3 files were refused for the calendar of their folders

- **Found by:** an independent tester (a model). The [fix of Parquet's notes](parquet-notes.md) had caused it.
- **How it showed:** Files with one int64 column under `dt=2026-01-01/` and `dt=2026-01-02/` were refused: "column `dt` is in Spark's legacy calendar in one file". pyarrow wrote the notes; Spark was not run.
- **Cause:** A folder's column was added to the file's schema, and so got the file's calendar.
- **Fix:** It claims no calendar unless one of its values is before 1900, where the two differ.
- **Test:** `a_folders_date_has_no_calendar_unless_it_is_early` in `crates/tables/tests/parquet/notes.rs`.
- **Cost** (reasoned): None. A result's `dt` is its own column, so two results of different calendars are still refused.
