# `compact --unique-by` reported duplicates as deleted rows

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** with columns that do not lead the order, it said "Delete files took away 1 row", and `--json` had `dropped` 0. The rows were right.
- **Cause:** the last job reads only the rows that the drafts have kept, and counts the others as deleted. The commit corrected a copy of its own.
- **Fix:** the count is corrected once, as the sort ends, for the commit and the report alike.
- **Test:** `tests/interop/test_iceberg_duplicates_told.py`.
